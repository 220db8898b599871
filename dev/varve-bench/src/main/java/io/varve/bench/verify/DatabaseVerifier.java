package io.varve.bench.verify;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.varve.bench.load.LoadSpec;
import io.varve.bench.load.LoggedOperation;
import io.varve.bench.load.LoggedOperation.Result;
import io.varve.bench.load.Traffic;
import io.varve.client.BlockInfo;
import io.varve.client.Database;
import io.varve.client.Snapshot;
import io.varve.client.VarveClient;
import io.varve.client.VarveException;
import io.varve.client.VersionInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that the versions of one database and the commits sent to it explain each other. */
final class DatabaseVerifier {
    /** The bytes of the newest version's block are read, and of earlier versions at least this far apart. */
    private static final int MIN_SAMPLE_INTERVAL = 256;

    /** A sample costs as much as the check of a thousand versions, and all machines wait for the busiest database. */
    private static final int MAX_SAMPLE_COUNT = 128;

    private final Verification verification;
    private final Traffic traffic;
    private final String name;
    private final List<LoggedOperation> commits;
    private final List<LoggedOperation> reads;
    private final BlockSource blocks;
    private final boolean hasLostLogs;

    /** With lost logs, the content of each known commit, and of each version that was attributed to a lost one. */
    private final Set<Long> usedHashes = new HashSet<>();

    /** The live blocks of the versions that no known commit explains. */
    private final Set<Long> unexplainedBlockIds = new HashSet<>();

    private final Map<Long, LoggedOperation> acknowledgedByVersion = new HashMap<>();
    private final Map<Long, LoggedOperation> uncertainByHash = new HashMap<>();
    private final Map<Long, LoggedOperation> appliedByVersion = new HashMap<>();
    private final Map<Long, LoggedOperation> liveByBlockId = new HashMap<>();

    /** The versions without an acknowledgement whose block cannot be read. Each needs an uncertain commit of its own. */
    private final NavigableSet<Long> unidentifiedVersions = new TreeSet<>();

    DatabaseVerifier(
            Verification verification,
            Traffic traffic,
            String name,
            List<LoggedOperation> commits,
            List<LoggedOperation> reads,
            BlockSource blocks,
            boolean hasLostLogs) {
        this.reads = reads;
        this.hasLostLogs = hasLostLogs;
        this.blocks = blocks;
        this.verification = verification;
        this.traffic = traffic;
        this.name = name;
        this.commits = commits;
    }

    /** The versions up to {@code baseVersion} precede the load, and have no block. */
    void verifyDatabase(VarveClient reader, long baseVersion) {
        indexCommits();
        try {
            Database database = reader.getDatabase(name);
            Snapshot head = database.getSnapshot();
            verifyHistory(
                    database,
                    baseVersion,
                    head.getVersion(),
                    () -> reader.getUsage(name).policy().retention() != null);
            if (head.getVersion() > baseVersion) {
                verifyLiveBlocks(head);
            }
            verifyOrder(head.getVersion());
            commits.stream()
                    .filter(commit -> commit.getResult() == Result.CONFLICT)
                    .forEach(this::verifyConflict);
        } catch (VarveException e) {
            addViolation("a read failed: " + e.getMessage());
        }
    }

    private void indexCommits() {
        for (LoggedOperation commit : commits) {
            if (hasLostLogs) {
                usedHashes.add(commit.getContentHash());
            }
            if (commit.isUncertain()) {
                uncertainByHash.put(commit.getContentHash(), commit);
            } else if (commit.isAcknowledgedCommit()
                    && acknowledgedByVersion.putIfAbsent(commit.getVersion(), commit) != null) {
                addViolation("version " + commit.getVersion() + " was acknowledged to two commits");
            }
        }
    }

    private void verifyHistory(Database database, long baseVersion, long headVersion, BooleanSupplier hasRetention) {
        long sampleInterval = Math.max(MIN_SAMPLE_INTERVAL, (headVersion - baseVersion) / MAX_SAMPLE_COUNT);
        long expectedVersion = baseVersion + 1;
        for (VersionInfo manifest : listHistory(database, baseVersion + 1, headVersion)) {
            long version = manifest.version();
            if (expectedVersion == baseVersion + 1 && version > expectedVersion && hasRetention.getAsBoolean()) {
                for (; expectedVersion < version; expectedVersion++) {
                    applyExpiredVersion(expectedVersion);
                }
            }
            if (version != expectedVersion || version > headVersion) {
                break;
            }
            verifyVersion(database, manifest, (headVersion - version) % sampleInterval == 0);
            verification.versionCount.increment();
            expectedVersion++;
        }
        if (expectedVersion <= headVersion) {
            addViolation("the history lacks version " + expectedVersion);
        }
        if (headVersion < baseVersion) {
            addViolation("version " + baseVersion + ", which preceded the load, is lost");
        }
        unidentifiedVersions.stream()
                .skip(uncertainByHash.size())
                .forEach(version -> addViolation("no acknowledged or uncertain commit explains version " + version));
        acknowledgedByVersion.keySet().forEach(version -> addViolation("acknowledged version " + version + " is lost"));
    }

    private Iterable<VersionInfo> listHistory(Database database, long firstVersion, long headVersion) {
        long[] startVersions = LongStream.iterate(
                        firstVersion,
                        version -> version == firstVersion || version <= headVersion,
                        version -> version + RangeReader.ENTRIES_PER_RANGE)
                .toArray();
        return new RangeReader<>(
                startVersions,
                version -> database.listHistoryFrom(version).stream(),
                VersionInfo::version,
                verification.readExecutor);
    }

    /** Lists all blocks of {@code head}. The expected ids only determine where the ranges start. */
    private Iterable<BlockInfo> listBlocks(Snapshot head) {
        long[] expectedIds = liveByBlockId.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
        long[] startIds = IntStream.rangeClosed(0, (expectedIds.length - 1) / RangeReader.ENTRIES_PER_RANGE)
                .mapToLong(range -> range == 0 ? 1 : expectedIds[range * RangeReader.ENTRIES_PER_RANGE])
                .toArray();
        return new RangeReader<>(
                startIds,
                id -> head.listBlocksFrom(LoadSpec.TABLE, id).stream(),
                BlockInfo::getId,
                verification.readExecutor);
    }

    /** Only the live blocks can still confirm the commit of an expired version. */
    private void applyExpiredVersion(long version) {
        verification.expiredVersionCount.increment();
        LoggedOperation commit = acknowledgedByVersion.remove(version);
        if (commit == null) {
            unidentifiedVersions.add(version);
        } else {
            applyCommit(version, commit.getBlockId(), commit);
        }
    }

    private void verifyVersion(Database database, VersionInfo manifest, boolean isSampled) {
        long version = manifest.version();
        LoggedOperation commit = acknowledgedByVersion.remove(version);
        if (manifest.changes().size() != 1 || manifest.changes().get(0).addedBlockCount() != 1) {
            addViolation("version " + version + " does not add exactly one block");
            return;
        }
        VersionInfo.Change change = manifest.changes().get(0);
        long blockId = change.firstBlockId();
        if (commit == null) {
            // The index has no hash of a typed block's rows.
            Long hash =
                    isSampled || traffic.stress().appendsRows() ? readContentHash(database, version, blockId) : null;
            hash = hash != null ? hash : findIndexedHash(database, version, blockId);
            if (hash == null) {
                unidentifiedVersions.add(version);
                return;
            }
            // Removal lets an uncertain commit explain only one version, so a duplicate is a violation.
            commit = uncertainByHash.remove(hash);
            if (commit == null) {
                applyUnexplainedVersion(version, change, hash);
                return;
            }
        } else if (isSampled) {
            long sentHash = commit.getContentHash();
            verification.startSample(name, () -> {
                Long hash = readContentHash(database, version, blockId);
                if (hash != null && hash != sentHash) {
                    addViolation("block " + blockId + " has other bytes than were sent");
                }
            });
        }
        List<Long> removedIds = commit.getRemovedBlockId() == 0 ? List.of() : List.of(commit.getRemovedBlockId());
        if ((commit.isAcknowledgedCommit() && commit.getBlockId() != blockId)
                || !change.removedBlockIds().equals(removedIds)) {
            addViolation("version " + version + " adds or removes other block ids than its commit");
        }
        if (commit.getExpectedVersion() != LoggedOperation.NO_VERSION && commit.getExpectedVersion() != version - 1) {
            addViolation("version " + version + " has the stale expected version " + commit.getExpectedVersion());
        }
        applyCommit(version, blockId, commit);
    }

    /** Returns null if the simulator has discarded the block. Thread-safe. */
    private @Nullable Long readContentHash(Database database, long version, long blockId) {
        Long hash = blocks.readBlock(database.getSnapshot(version), blockId)
                .map(traffic::hashBlock)
                .orElse(null);
        (hash == null ? verification.discardedBlockCount : verification.sampledBlockCount).increment();
        return hash;
    }

    private @Nullable Long findIndexedHash(Database database, long version, long blockId) {
        return traffic.stress().appendsRows()
                ? null
                : Streams.stream(database.getSnapshot(version).findBlocks(LoadSpec.TABLE, List.of(blockId)))
                        .map(DatabaseVerifier::parseContentHash)
                        .findFirst()
                        .orElse(null);
    }

    /** A lost log explains neither the content of a known commit, whatever its result was, nor the same content twice. */
    private void applyUnexplainedVersion(long version, VersionInfo.Change change, long hash) {
        if (hasLostLogs && usedHashes.add(hash)) {
            verification.unattributedVersionCount.increment();
        } else {
            addViolation("no acknowledged or uncertain commit explains version " + version);
        }
        unexplainedBlockIds.add(change.firstBlockId());
        change.removedBlockIds().forEach(unexplainedBlockIds::remove);
    }

    private void verifyOrder(long headVersion) {
        List<LoggedOperation> replies = Stream.concat(commits.stream(), reads.stream())
                .filter(LoggedOperation::showsVersion)
                .toList();
        verification.orderedReplyCount.add(replies.size());
        RealTimeOrder.findViolations(replies).forEach(this::addViolation);
        reads.stream()
                .filter(read -> read.getShownVersion() > headVersion)
                .forEach(read -> addViolation("version " + read.getShownVersion() + " was read, and is lost"));
    }

    private void applyCommit(long version, long blockId, LoggedOperation commit) {
        appliedByVersion.put(version, commit);
        liveByBlockId.put(blockId, commit);
        liveByBlockId.remove(commit.getRemovedBlockId());
    }

    private void verifyLiveBlocks(Snapshot head) {
        for (BlockInfo block : listBlocks(head)) {
            if (unexplainedBlockIds.remove(block.getId())) {
                continue;
            }
            LoggedOperation commit = liveByBlockId.remove(block.getId());
            if (commit == null && unidentifiedVersions.contains(block.getAddedVersion())) {
                identifyVersion(block);
            } else if (commit == null) {
                addViolation("block " + block.getId() + " is live but was never added, or was removed");
            } else if (!hasExpectedHash(block, commit)) {
                addViolation("block " + block.getId() + " has another content hash than was sent");
            } else {
                verification.storedBytes.add(block.getStoredSize());
                verification.nominalBytes.add(commit.getNominalBytes());
            }
        }
        if (!unidentifiedVersions.isEmpty()) {
            uncertainByHash.values().forEach(commit -> liveByBlockId.remove(commit.getRemovedBlockId()));
        }
        Sets.union(liveByBlockId.keySet(), unexplainedBlockIds)
                .forEach(blockId -> addViolation("block " + blockId + " is missing"));
    }

    private void identifyVersion(BlockInfo block) {
        if (traffic.stress().appendsRows()) {
            return;
        }
        LoggedOperation commit = uncertainByHash.remove(parseContentHash(block));
        if (commit == null) {
            addViolation("no acknowledged or uncertain commit explains version " + block.getAddedVersion());
        } else {
            unidentifiedVersions.remove(block.getAddedVersion());
            appliedByVersion.put(block.getAddedVersion(), commit);
            liveByBlockId.remove(commit.getRemovedBlockId());
        }
    }

    private static long parseContentHash(BlockInfo block) {
        return HexFormat.fromHexDigitsToLong(block.getContentHash(), 0, 2 * Long.BYTES);
    }

    /** Workers do not know the hash of a typed block, so only the samples check its content. */
    private boolean hasExpectedHash(BlockInfo block, LoggedOperation commit) {
        return traffic.stress().appendsRows() || parseContentHash(block) == commit.getContentHash();
    }

    /** A conflict is justified if another commit that was sent before the refusal made the next version. */
    private void verifyConflict(LoggedOperation refused) {
        LoggedOperation winner = appliedByVersion.get(refused.getExpectedVersion() + 1);
        boolean isJustified = winner == null
                ? unidentifiedVersions.contains(refused.getExpectedVersion() + 1)
                : winner.getScheduledMicros() <= refused.getCompletionMicros();
        if (!isJustified) {
            addViolation("the conflict on expected version " + refused.getExpectedVersion() + " is unjustified");
        }
    }

    private void addViolation(String message) {
        verification.addViolation(name, message);
    }
}
