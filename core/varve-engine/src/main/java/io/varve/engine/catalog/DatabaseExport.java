package io.varve.engine.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.varve.engine.block.Relocations;
import io.varve.engine.format.BackupPage;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.KeyEntry;
import io.varve.engine.format.PageSummary;
import io.varve.engine.format.PolicyEntry;
import io.varve.engine.format.ReceiptRecord;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.engine.store.ObjectFormat;
import io.varve.protocol.BranchNames;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Manifest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads the index entries of one database as pages for {@link DatabaseImport}. */
public final class DatabaseExport {
    // Each of these sizes has weight 1, which is the mean weight of a page.
    private static final double PAGE_ENTRY_BYTES = 64 << 10;
    private static final double PAGE_STORED_BYTES = 4 << 20;
    private static final double PAGE_UNCOMPRESSED_BYTES = 128 << 20;
    private static final double MAX_PAGE_WEIGHT = 3;

    private static final int MAX_STEP_BYTES = 256 << 10;
    private static final int SAMPLED_DATABASE_COUNT = 1000;

    /** A caller's key has no control character. */
    private static final String HASHED_KEY_PREFIX = "\t";

    /** Release 0.3.0 would import a hashed key and never find it. It refuses this index. */
    private static final int HASHED_KEY_FAMILY_INDEX = 100;

    /** The state of a scan. {@code lastKey} is empty at the start of a family. A complete page may be empty. */
    public record Step(
            BackupPage page, double pageWeight, boolean isPageComplete, int familyIndex, ByteString lastKey) {
        public static final Step INITIAL = new Step(BackupPage.getDefaultInstance(), 0, true, 0, ByteString.EMPTY);

        public boolean isLast() {
            return familyIndex == DatabaseFamily.ALL.size();
        }
    }

    private DatabaseExport() {}

    static DatabaseFamily getFamily(BackupPage.Entry entry) {
        return entry.getFamilyIndex() == HASHED_KEY_FAMILY_INDEX
                ? DatabaseFamily.IDEMPOTENCY_KEYS
                : DatabaseFamily.ALL.get(entry.getFamilyIndex());
    }

    /** Returns the latest commit time of {@code name} and a sample of its shard's other databases. */
    public static long findRecentCommitTimeMillis(IndexView view, String name) {
        long timeMillis = Databases.getDatabase(view, name).getCommitTimeMs();
        Cursor cursor = view.scan(Family.DATABASES, Keys.encode(""), Keys.getNamesEnd());
        for (int count = 0; count < SAMPLED_DATABASE_COUNT && cursor.next(); count++) {
            timeMillis = Math.max(
                    timeMillis,
                    Databases.DATABASES.parseValue(cursor.getValue()).getCommitTimeMs());
        }
        return timeMillis;
    }

    /**
     * Continues the scan after {@code previous}. The hash of a key decides whether a page ends there, so a change leaves the pages
     * elsewhere in the family as they were. A page takes several steps if it omits many entries.
     */
    public static Step readStep(IndexView view, String name, Step previous) {
        long firstVersion = getFirstVersion(view, name);
        byte[] databaseKey = Keys.encode(name);
        BackupPage.Builder page = previous.isPageComplete ? BackupPage.newBuilder() : previous.page.toBuilder();
        double pageWeight = previous.isPageComplete ? 0 : previous.pageWeight;
        DatabaseFamily descriptor = DatabaseFamily.ALL.get(previous.familyIndex);
        byte[] startKey = previous.lastKey.isEmpty() ? databaseKey : Keys.append(previous.lastKey.toByteArray(), "");
        Cursor cursor = view.scan(descriptor.family, startKey, Keys.getPrefixEnd(databaseKey));
        long scannedBytes = 0;
        while (cursor.next()) {
            byte[] key = cursor.getKey();
            scannedBytes += key.length + cursor.getValue().size();
            ByteString value = descriptor.exportValue(view, key, cursor.getValue());
            boolean isPageComplete = false;
            // The entries of a dropped database of the same name are omitted.
            if (value != null && descriptor.getWrittenVersion(key, value) >= firstVersion) {
                BackupPage.Entry entry = BackupPage.Entry.newBuilder()
                        .setFamilyIndex(previous.familyIndex)
                        .setKeySuffix(ByteString.copyFrom(key).substring(databaseKey.length))
                        .setValue(value)
                        .build();
                page.addEntries(entry);
                double weight = computeWeight(entry);
                pageWeight += weight;
                isPageComplete = (Hashing.xxh3_64().hashBytesToLong(key) >>> 32) < weight * 0x1p32
                        || pageWeight >= MAX_PAGE_WEIGHT;
            }
            if (isPageComplete || scannedBytes >= MAX_STEP_BYTES) {
                return new Step(
                        page.build(), pageWeight, isPageComplete, previous.familyIndex, ByteString.copyFrom(key));
            }
        }
        return new Step(page.build(), pageWeight, true, previous.familyIndex + 1, ByteString.EMPTY);
    }

    /**
     * Returns {@code page}, with the origins and the policy of the database if it is the first.
     *
     * @param clusterId in hexadecimal. If it is empty, the backup cannot update a copy
     */
    public static BackupPage describeSource(IndexView view, String name, String clusterId, BackupPage page) {
        if (page.getEntriesCount() == 0 || getFamily(page.getEntries(0)) != DatabaseFamily.DATABASES) {
            return page;
        }
        DatabaseEntry stored = Databases.getDatabase(view, name);
        checkState(
                !stored.hasPendingUpdate(),
                "Database '%s' has an unfinished update from a backup, so it cannot be copied alone",
                name);
        DatabaseEntry.Builder exported = Databases.DATABASES
                .parseValue(page.getEntries(0).getValue())
                .toBuilder()
                .clearOrigins()
                .clearRestoredBackupId();
        if (!clusterId.isEmpty()) {
            exported.addAllOrigins(Timelines.listOrigins(clusterId, name, stored));
        }
        PolicyEntry policy = Policies.resolvePolicy(view, name);
        BackupPage.Builder described = page.toBuilder();
        described.getEntriesBuilder(0).setValue(exported.build().toByteString());
        described
                .getSourcePolicyBuilder()
                .setPolicy(policy)
                .setIsFinal(policy.getReadOnly() && !stored.getAwaitsFinalVersion());
        return described.build();
    }

    /** Returns the names of the branches of {@code name}, none of which is exported. */
    public static List<String> listOmittedBranches(IndexView view, String name) {
        return Branches.listItems(view, name).stream()
                .map(Branches.Item::name)
                .filter(branch -> Branches.findLiveBranch(view, branch) != null)
                .map(BranchNames::getBranch)
                .distinct()
                .toList();
    }

    /** Returns the lowest version at which a copy is sure to have {@code entry}, or 0 for one that an update does not add by version. */
    public static long getChangedVersion(BackupPage.Entry entry) {
        if (KeyEntries.isExportedFence(entry)) {
            // A fence has no version, so every update sends it.
            return Long.MAX_VALUE;
        }
        DatabaseFamily family = getFamily(entry);
        return switch (family) {
            case DATABASES, TAGS, TAGGED_VERSIONS -> 0;
            // A job that changed nothing has the receipt of the latest version, which the copy may precede.
            case IDEMPOTENCY_KEYS ->
                ObjectFormat.parseMessage("key", entry.getValue(), KeyEntry.parser())
                                .getReceipt()
                                .getVersion()
                        + 1;
            case REMOVED_BLOCKS -> Blocks.decodeLastRemoval(entry.getValue());
            default -> family.getWrittenVersion(entry.getKeySuffix().toByteArray(), entry.getValue());
        };
    }

    public static PageSummary summarizePage(BackupPage page) {
        if (page.getEntriesCount() == 0) {
            return PageSummary.newBuilder().setMaxVersion(Long.MAX_VALUE).build();
        }
        return PageSummary.newBuilder()
                .setKind(
                        switch (getFamily(page.getEntries(0))) {
                            case BLOCKS, REMOVED_BLOCKS -> PageSummary.Kind.BLOCKS;
                            case MANIFESTS -> PageSummary.Kind.MANIFESTS;
                            case TAGS, TAGGED_VERSIONS -> PageSummary.Kind.TAGS;
                            default -> PageSummary.Kind.OTHER;
                        })
                .setMaxVersion(page.getEntriesList().stream()
                        .mapToLong(DatabaseExport::getChangedVersion)
                        .max()
                        .orElseThrow())
                .build();
    }

    /** Returns whether the block entry {@code entry} is of a block that {@code version} and all earlier ones lack. */
    public static boolean addsBlockAfter(BackupPage.Entry entry, long version) {
        return decodeBlock(entry).getBlock().getAddedVersion() > version;
    }

    public static List<Manifest> decodeManifests(BackupPage page) {
        return streamEntries(page, DatabaseFamily.MANIFESTS)
                .map(entry -> Versions.MANIFESTS.parseValue(entry.getValue()))
                .toList();
    }

    public static LongStream decodeTaggedVersions(BackupPage page) {
        return streamEntries(page, DatabaseFamily.TAGGED_VERSIONS)
                .mapToLong(entry -> Versions.decodeVersion(entry.getKeySuffix().toByteArray()));
    }

    private static Stream<BackupPage.Entry> streamEntries(BackupPage page, DatabaseFamily family) {
        return page.getEntriesList().stream().filter(entry -> getFamily(entry) == family);
    }

    /** Keys outlive a drop, so those of a dropped database must still not apply again. Only their hashes and versions are kept. */
    public static BackupPage redactDroppedKeys(IndexView view, String name, BackupPage page) {
        long firstVersion = getFirstVersion(view, name);
        if (firstVersion == 0
                || page.getEntriesCount() == 0
                || getFamily(page.getEntries(0)) != DatabaseFamily.IDEMPOTENCY_KEYS) {
            return page;
        }
        BackupPage.Builder redacted = page.toBuilder();
        for (BackupPage.Entry.Builder entry : redacted.getEntriesBuilderList()) {
            ReceiptRecord receipt = ObjectFormat.parseMessage(name, entry.getValue(), KeyEntry.parser())
                    .getReceipt();
            if (!KeyEntries.isExportedFence(entry.build()) && receipt.getVersion() < firstVersion) {
                String key = Keys.decodeName(entry.getKeySuffix().toByteArray(), 0);
                entry.setFamilyIndex(HASHED_KEY_FAMILY_INDEX)
                        .setKeySuffix(ByteString.copyFrom(
                                Keys.encode(key.startsWith(HASHED_KEY_PREFIX) ? key : hashKey(key))))
                        .setValue(KeyEntry.newBuilder()
                                .setReceipt(receipt.toBuilder().clearJob())
                                .build()
                                .toByteString());
            }
        }
        return redacted.build();
    }

    /** Returns the name under which a backup holds the idempotency key {@code key} of a dropped database. */
    public static String hashKey(String key) {
        return HASHED_KEY_PREFIX + com.google.common.hash.Hashing.sha256().hashString(key, StandardCharsets.UTF_8);
    }

    /** Returns the version that created the database {@code name}, which tells it from dropped ones of that name. */
    public static long getFirstVersion(IndexView view, String name) {
        return Databases.getDatabase(view, name).getFirstVersion();
    }

    /** Returns the blocks of the entries of {@code page}. Their locations have only a size and a checksum. */
    public static List<LocatedBlock> decodeBlocks(BackupPage page) {
        return page.getEntriesList().stream()
                .filter(DatabaseExport::isBlock)
                .map(DatabaseExport::decodeBlock)
                .toList();
    }

    /** Returns the current locations of the blocks of {@code page}. */
    public static List<BlockLocation> locateBlocks(IndexView view, String name, BackupPage page) {
        List<byte[]> keys = page.getEntriesList().stream()
                .filter(DatabaseExport::isBlock)
                .map(entry -> encodeKey(name, entry))
                .toList();
        view.prefetch(
                keys.stream().<Runnable>map(key -> () -> locateBlock(view, key)).toList());
        return keys.stream().map(key -> locateBlock(view, key)).toList();
    }

    private static BlockLocation locateBlock(IndexView view, byte[] key) {
        return Relocations.relocateBlock(view, requireNonNull(Blocks.findBlock(view, key)))
                .getLocation();
    }

    static byte[] encodeKey(String name, BackupPage.Entry entry) {
        return ByteString.copyFrom(Keys.encode(name))
                .concat(entry.getKeySuffix())
                .toByteArray();
    }

    private static double computeWeight(BackupPage.Entry entry) {
        LocatedBlock block = isBlock(entry) ? decodeBlock(entry) : LocatedBlock.getDefaultInstance();
        return entry.getSerializedSize() / PAGE_ENTRY_BYTES
                + block.getLocation().getSize() / PAGE_STORED_BYTES
                + block.getBlock().getUncompressedSize() / PAGE_UNCOMPRESSED_BYTES;
    }

    public static boolean isBlock(BackupPage.Entry entry) {
        return DatabaseFamily.WITH_BLOCKS.contains(getFamily(entry));
    }

    public static LocatedBlock decodeBlock(BackupPage.Entry entry) {
        return requireNonNull(getFamily(entry).decodeBlock(entry.getValue()));
    }
}
