package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.varve.engine.format.ActivityRecord;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.PendingImport;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.format.UsageEntry;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.Keys;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.UsageDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Keeps the usage counters in each database's entry, which every commit writes anyway. */
public final class Usage {
    private Usage() {}

    /** Adds the reads and the CPU time of {@code counts} to the counters of the database {@code name}. */
    public static void addActivity(Decision decision, String name, ActivityRecord counts) {
        DatabaseEntry stored = Databases.getDatabase(decision.getView(), name);
        UsageEntry usage = getUsage(stored);
        putActivity(
                decision,
                name,
                stored,
                usage.toBuilder()
                        .setReadCount(usage.getReadCount() + counts.getReadCount())
                        .setReadBytes(usage.getReadBytes() + counts.getReadBytes())
                        .setCpuTimeUs(usage.getCpuTimeUs() + counts.getCpuTimeUs()));
    }

    static long countCommits(DatabaseEntry database) {
        return database.getVersion()
                - database.getFirstVersion()
                - database.getUsage().getInheritedCommitCount();
    }

    /**
     * Counts up to {@code maxEntryCount} blocks from store format 1, in the databases from {@code minName} on.
     * Returns the name at which the next step continues, if one is left.
     */
    public static Optional<String> countOldBlocks(Decision decision, String minName, int maxEntryCount) {
        Cursor cursor = decision.getView().scan(Family.DATABASES, Keys.encode(minName), Keys.getNamesEnd());
        for (int entryCount = 0; cursor.next(); entryCount++) {
            String name = Keys.decodeName(cursor.getKey(), 0);
            DatabaseEntry database = Databases.DATABASES.parseValue(cursor.getValue());
            if (!database.getDropped() && !isComplete(getUsage(database))) {
                countNextBlocks(decision, name, database, maxEntryCount);
                return Optional.of(name);
            }
            if (entryCount >= maxEntryCount) {
                return Optional.of(name);
            }
        }
        return Optional.empty();
    }

    static UsageEntry getUsage(DatabaseEntry database) {
        if (!database.hasUsage()) {
            return UsageEntry.newBuilder()
                    .setFirstCountedBlockId(PreparedCommits.getFirstUncommittedId(database))
                    .build();
        }
        UsageEntry usage = database.getUsage();
        // A leader of release 0.3.0 may have released the replaced blocks.
        return usage.getReplacedBytes() > 0 && usage.getReplacedBasisBytes() != usage.getStoredBytes()
                ? usage.toBuilder()
                        .clearReplacedBytes()
                        .clearReplacedBasisBytes()
                        .build()
                : usage;
    }

    /**
     * Returns the usage with which {@code restored} starts. Its sizes describe its data, so they come from the backup. Its activity was
     * counted at the source already, so a copy starts at zero, and a database that replaces its dropped self continues from there.
     */
    static UsageEntry.Builder importUsage(DatabaseEntry restored, PendingImport pending) {
        UsageEntry.Builder usage = getUsage(restored).toBuilder()
                .clearQuotaTimeUs()
                .clearQuotaClockLagMs()
                .clearQuotaCreditEndMs()
                .clearBranchCommitCount()
                .clearWrittenBytes()
                .clearReadBytes()
                .clearCpuTimeUs()
                .clearSampleMinute();
        if (!DatabaseImport.isOwnRestore(pending)) {
            return usage.clearReadCount()
                    .clearRewriteGrowthBytes()
                    .setInheritedCommitCount(restored.getVersion() - restored.getFirstVersion());
        }
        DatabaseEntry dropped = pending.getDroppedEntry();
        return dropped.getFirstVersion() != restored.getFirstVersion()
                ? usage
                : usage.setReadCount(Math.max(
                                usage.getReadCount(), dropped.getUsage().getReadCount()))
                        .setInheritedCommitCount(dropped.getUsage().getInheritedCommitCount());
    }

    /** Returns the usage of {@code database} after an update has added {@code versionCount} versions, which its source has counted. */
    static UsageEntry.Builder inheritCommits(DatabaseEntry database, long versionCount) {
        UsageEntry usage = getUsage(database);
        return usage.toBuilder().setInheritedCommitCount(usage.getInheritedCommitCount() + versionCount);
    }

    /** Counts the blocks that an update adds to {@code database}. */
    static void addCopiedBytes(Decision decision, String name, DatabaseEntry database, long byteCount) {
        if (byteCount > 0) {
            UsageEntry.Builder usage = getUsage(database).toBuilder();
            addStoredBytes(usage, byteCount);
            putUsage(decision, name, database, usage);
        }
    }

    /** Call this after any change of the replaced bytes of {@code usage}, which it marks as valid. */
    static void addStoredBytes(UsageEntry.Builder usage, long byteCount) {
        usage.setStoredBytes(usage.getStoredBytes() + byteCount)
                .setReplacedBasisBytes(usage.getReplacedBytes() > 0 ? usage.getStoredBytes() : 0);
    }

    static UsageDescriptor describeUsage(IndexView view, String name, DatabaseEntry database) {
        UsageEntry usage = getUsage(database);
        PolicyEntry policy = Policies.resolvePolicy(view, name);
        UsageDescriptor.Builder descriptor = UsageDescriptor.newBuilder()
                .setMarkHorizon(Policies.findMarkHorizon(policy, database))
                .setCommitCount(countCommits(database))
                .setFirstUnsharedBlockId(Branches.findFirstUnsharedId(view, name, database))
                .setReadCount(usage.getReadCount())
                .setNextBlockId(PreparedCommits.getFirstUncommittedId(database))
                .setPolicy(Policies.toMessage(policy));
        if (isComplete(usage)) {
            descriptor.setStoredBytes(usage.getStoredBytes()
                    + (database.getForkVersionsCount() == 0 ? 0 : Branches.countRelatedBytes(view, name)));
        }
        return descriptor.build();
    }

    /** Charges a commit of the branch {@code name} to the rate quota and the activity of its parent. */
    static void chargeParent(Decision decision, String name, Quotas quotas, long writtenBytes) {
        countBranchVersion(decision, name, usage -> {
            quotas.chargeCommit(
                    usage, decision.getLeaseTimeMillis(), decision.getWallTime().nodeMillis());
            usage.setWrittenBytes(usage.getWrittenBytes() + writtenBytes);
        });
    }

    /** Counts a version of the branch {@code name} in its parent's usage, to which {@code charge} adds any other cost. */
    static void countBranchVersion(Decision decision, String name, Consumer<UsageEntry.Builder> charge) {
        String parentName = BranchNames.getDatabase(name);
        DatabaseEntry parent = Databases.getDatabase(decision.getView(), parentName);
        UsageEntry.Builder usage = getUsage(parent).toBuilder();
        charge.accept(usage);
        putActivity(decision, parentName, parent, usage.setBranchCommitCount(usage.getBranchCommitCount() + 1));
    }

    private static void putActivity(Decision decision, String name, DatabaseEntry stored, UsageEntry.Builder usage) {
        DatabaseEntry.Builder database = stored.toBuilder().setUsage(usage);
        UsageSamples.sampleIfDue(decision, name, database);
        putUsage(decision, name, stored, database.getUsageBuilder());
    }

    /** Returns whether a version before the latest is retained, or waits for its release. */
    static boolean hasHistory(IndexView view, String name, DatabaseEntry database) {
        return new Retention(view, name, database).countVersions() > 1
                || ReleaseQueue.RELEASES.get(view, Keys.encode(name)) != null;
    }

    /** Subtracts the counted blocks among {@code entries}, which {@code decision} deletes. */
    static void releaseBlocks(Decision decision, String name, List<GarbageScan.Entry> entries) {
        DatabaseEntry database = requireNonNull(Databases.findEntry(decision.getView(), name));
        UsageEntry usage = getUsage(database);
        long releasedBytes = 0;
        for (GarbageScan.Entry entry : entries) {
            LocatedBlock block = entry.descriptor().decodeBlock(entry.value());
            if (block != null && isCounted(usage, entry.key().toByteArray())) {
                releasedBytes += getOwnedBytes(database, block);
            }
        }
        if (releasedBytes > 0 && !database.getDropped()) {
            UsageEntry.Builder updated =
                    usage.toBuilder().setReplacedBytes(Math.max(0, usage.getReplacedBytes() - releasedBytes));
            addStoredBytes(updated, -releasedBytes);
            putUsage(decision, name, database, updated);
        }
    }

    /** A removal moves a block between the two families under the same key, so a step covers one key range of both. */
    private static void countNextBlocks(Decision decision, String name, DatabaseEntry database, int maxEntryCount) {
        UsageEntry usage = getUsage(database);
        byte[] startKey = usage.getNextCountKey().isEmpty()
                ? Keys.encode(name)
                : usage.getNextCountKey().toByteArray();
        byte[] endKey = Keys.getPrefixEnd(Keys.encode(name));
        boolean isLastStep = true;
        NavigableMap<byte[], Long> sizesByKey = new TreeMap<>(Arrays::compareUnsigned);
        for (DatabaseFamily descriptor : DatabaseFamily.WITH_BLOCKS) {
            Family family = descriptor.family;
            Cursor cursor = decision.getView().scan(family, startKey, endKey);
            for (int entryCount = 0; cursor.next(); entryCount++) {
                byte[] key = cursor.getKey();
                if (entryCount == maxEntryCount) {
                    endKey = key;
                    isLastStep = false;
                    break;
                }
                if (!isCounted(usage, key)) {
                    sizesByKey.put(key, getOwnedBytes(database, Blocks.decodeBlock(family, cursor.getValue())));
                }
            }
        }
        long countedBytes = sizesByKey.headMap(endKey).values().stream()
                .mapToLong(Long::longValue)
                .sum();
        UsageEntry.Builder updated = usage.toBuilder();
        addStoredBytes(updated, countedBytes);
        putUsage(
                decision,
                name,
                database,
                isLastStep
                        ? updated.clearFirstCountedBlockId().clearNextCountKey()
                        : updated.setNextCountKey(ByteString.copyFrom(endKey)));
    }

    /** Block ids start at 1. */
    private static boolean isComplete(UsageEntry usage) {
        return usage.getFirstCountedBlockId() <= 1;
    }

    private static boolean isCounted(UsageEntry usage, byte[] blockKey) {
        return Blocks.decodeBlockId(blockKey) >= usage.getFirstCountedBlockId()
                || Arrays.compareUnsigned(blockKey, usage.getNextCountKey().toByteArray()) < 0;
    }

    /** Returns zero for a block of a dropped database with the same name. */
    private static long getOwnedBytes(DatabaseEntry database, LocatedBlock block) {
        return block.getBlock().getAddedVersion() < database.getFirstVersion()
                ? 0
                : block.getLocation().getSize();
    }

    /** Keeps the entry's log position, so that no read of a version waits for a counter. */
    private static void putUsage(Decision decision, String name, DatabaseEntry database, UsageEntry.Builder usage) {
        Databases.DATABASES.put(
                decision.getBatch(),
                Keys.encode(name),
                database.toBuilder().setUsage(usage).build());
    }
}
