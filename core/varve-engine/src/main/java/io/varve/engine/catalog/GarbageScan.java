package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DatabaseEntry;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.format.RestoreEntry;
import io.varve.engine.format.TableDefinition;
import io.varve.engine.index.Cursor;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Keys;
import io.varve.protocol.v1.BlockLocation;
import io.varve.protocol.v1.DeletionVector;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.Manifest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the index entries of a database name that no retained version needs. Every future version derives from a
 * retained one, so such an entry is never needed again (R14). Valid as long as its view.
 */
final class GarbageScan {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** Finding a span of a lineage costs about as much as this many entries. */
    private static final int SPAN_WORK_COUNT = 16;

    /** A page also passes over up to this multiple of its entries in deleted ones. */
    private static final int HIDDEN_ENTRIES_PER_WORK = 16;

    /** Decoding this many rows of a deletion vector costs about as much as one entry. */
    private static final int VECTOR_ROWS_PER_WORK = 128;

    /** In place of a table's name, selects the lineage of the database. No table has this name. */
    private static final String NO_TABLE = "";

    /** The shortest distance in block ids that a scan tries to skip below a restore. */
    private static final int MIN_STRIDE_IDS = 4;

    record Entry(DatabaseFamily descriptor, ByteString key, ByteString value) {}

    /**
     * @param redactedInsertionKeys the needed entries of {@link Family#INSERTIONS} whose bounds must be removed
     * @param blockingTables the tables of the page's blocks that hold a marked row which only expired versions show, each with the
     *     lowest {@link #getMarkVersion} of those blocks
     * @param minReleasedMarkVersion the same for the deletion vectors among {@code entries}
     * @param continuation empty after the last page
     */
    record Page(
            List<Entry> entries,
            List<Manifest> redactedManifests,
            List<ByteString> redactedInsertionKeys,
            Map<String, Long> blockingTables,
            long minReleasedMarkVersion,
            ByteString continuation) {}

    private record NameVersion(String name, long version) {}

    private final IndexView view;
    private final String name;
    private final byte[] databaseKey;
    private final DatabaseEntry database;
    private final Retention retention;
    private final Map<String, NavigableSet<Long>> restoreVersionsByTable = new HashMap<>();
    private final Map<Long, Lineage> lineages = new HashMap<>();
    private final Map<NameVersion, Optional<TableDefinition>> definitions = new HashMap<>();
    private final Map<NameVersion, Long> offsetVersions = new HashMap<>();

    /** For each version that a dropped branch has published, the horizon at that drop. */
    private final Supplier<NavigableMap<Long, Long>> dropHorizons = Suppliers.memoize(this::readDropHorizons);

    /** The entries read plus the versions tested. */
    private int workCount;

    GarbageScan(IndexView view, String name, DatabaseEntry database) {
        this.view = view;
        this.name = name;
        this.databaseKey = Keys.encode(name);
        this.database = database;
        this.retention = new Retention(view, name, database);
    }

    /** Returns the garbage among at most {@code maxWorkCount} entries from {@code continuation}, initially empty. */
    Page readPage(List<DatabaseFamily> families, ByteString continuation, int maxWorkCount) {
        List<Entry> garbage = new ArrayList<>();
        List<Manifest> redactedManifests = new ArrayList<>();
        List<ByteString> redactedInsertionKeys = new ArrayList<>();
        Map<String, Long> blockingTables = new TreeMap<>();
        Function<ByteString, Page> pageBuilder = next -> new Page(
                removeOutdatedEntries(garbage),
                redactedManifests,
                redactedInsertionKeys,
                blockingTables,
                findMinMarkVersion(garbage),
                next);
        byte[] judgedBlockKey = {};
        int firstIndex = continuation.isEmpty() ? 0 : Byte.toUnsignedInt(continuation.byteAt(0));
        long byteCount = 0;
        int hiddenCount = 0;
        for (int index = firstIndex; index < families.size(); index++) {
            // No expiry makes a sample garbage, and opening the family would read a page of each of its runs.
            if (families.get(index) == DatabaseFamily.USAGE_SAMPLES && !database.getDropped()) {
                continue;
            }
            ByteString suffix =
                    index == firstIndex && !continuation.isEmpty() ? continuation.substring(1) : ByteString.EMPTY;
            Cursor cursor = openCursor(
                    families.get(index),
                    ByteString.copyFrom(databaseKey).concat(suffix).toByteArray());
            while (cursor.nextIncludingHidden()) {
                ByteString key = ByteString.copyFrom(cursor.getKey());
                if (cursor.isHidden()
                        ? hiddenCount++ >= maxWorkCount * HIDDEN_ENTRIES_PER_WORK
                        : workCount >= maxWorkCount || byteCount >= MAX_PAGE_BYTES) {
                    return pageBuilder.apply(
                            ByteString.copyFrom(new byte[] {(byte) index}).concat(key.substring(databaseKey.length)));
                }
                if (cursor.isHidden()) {
                    continue;
                }
                workCount++;
                Entry entry = new Entry(families.get(index), key, cursor.getValue());
                byteCount += entry.value().size();
                if (!isNeeded(entry)) {
                    garbage.add(entry);
                    continue;
                }
                if (entry.descriptor() == DatabaseFamily.INSERTIONS && hasExpiredBounds(entry)) {
                    redactedInsertionKeys.add(key);
                }
                byte[] nextKey = findNextCandidate(entry);
                if (nextKey != null) {
                    cursor = openCursor(entry.descriptor(), nextKey);
                } else if (entry.descriptor() == DatabaseFamily.MANIFESTS) {
                    redactManifest(entry).ifPresent(redactedManifests::add);
                } else if (entry.descriptor() == DatabaseFamily.DELETION_VECTORS) {
                    byte[] blockKey = DeletionVectors.decodeBlockKey(key.toByteArray());
                    String table = Keys.decodeName(blockKey, databaseKey.length);
                    if (!Arrays.equals(blockKey, judgedBlockKey)) {
                        findExpiredMark(blockKey).ifPresent(version -> blockingTables.merge(table, version, Math::min));
                    }
                    judgedBlockKey = blockKey;
                }
            }
        }
        return pageBuilder.apply(ByteString.EMPTY);
    }

    private NavigableMap<Long, Long> readDropHorizons() {
        NavigableMap<Long, Long> horizons = new TreeMap<>();
        for (Branches.Item item : Branches.listItems(view, name)) {
            item.entry()
                    .getPublishedVersionsList()
                    .forEach(version -> horizons.put(version, item.entry().getDropHorizon()));
        }
        return horizons;
    }

    /**
     * The bounds of an insertion can be values of rows that its own version lacks, because the same transaction or branch has deleted
     * them. So they go once the version before it has expired, or that branch is dropped, unless a publication may still need them.
     */
    private boolean hasExpiredBounds(Entry entry) {
        long version = Versions.decodeVersion(entry.key().toByteArray());
        return !database.hasFork()
                && database.getForkVersionsList().stream().noneMatch(forkVersion -> forkVersion < version)
                && (version == Retention.getHorizon(database)
                        || dropHorizons.get().containsKey(version))
                && Insertions.INSERTIONS.parseValue(entry.value()).getBoundsCount() > 0;
    }

    /**
     * R14: {@link IndexView#scanUpTo} can return a removal that was undone, if the block's real one is above the horizon. So only the
     * current value of a key counts as garbage.
     */
    private List<Entry> removeOutdatedEntries(List<Entry> garbage) {
        Predicate<Entry> isRemoval = entry -> entry.descriptor() == DatabaseFamily.REMOVED_BLOCKS;
        view.prefetchKeys(
                Family.REMOVED_BLOCKS,
                garbage.stream()
                        .filter(isRemoval)
                        .map(entry -> entry.key().toByteArray())
                        .toList());
        return garbage.stream()
                .filter(entry -> !isRemoval.test(entry)
                        || entry.value()
                                .equals(view.get(
                                        Family.REMOVED_BLOCKS, entry.key().toByteArray())))
                .toList();
    }

    /** The version before a removal has the block, so only a removal up to the horizon can leave garbage. */
    private Cursor openCursor(DatabaseFamily descriptor, byte[] startKey) {
        byte[] endKey = Keys.getPrefixEnd(databaseKey);
        return descriptor == DatabaseFamily.REMOVED_BLOCKS && !database.getDropped()
                ? view.scanUpTo(descriptor.family, startKey, endKey, Retention.getHorizon(database))
                : view.scan(descriptor.family, startKey, endKey);
    }

    /**
     * Returns a key up to which the entries from {@code entry} on are needed unchanged, or null if the scan must test the next one.
     * A scan thus passes over the live blocks and the retained versions, however many they are.
     */
    private byte @Nullable [] findNextCandidate(Entry entry) {
        if (database.getDropped()) {
            return null;
        }
        return switch (entry.descriptor()) {
            // Newer versions sort first.
            case MANIFESTS, OFFSETS -> skipVersionsAbove(entry.key().toByteArray(), Retention.getHorizon(database));
            case INSERTIONS -> {
                byte[] key = entry.key().toByteArray();
                Long publishedVersion = dropHorizons.get().lowerKey(Versions.decodeVersion(key));
                yield skipVersionsAbove(
                        key, Math.max(Retention.getHorizon(database), requireNonNullElse(publishedVersion, 0L)));
            }
            case BLOCKS -> skipLiveBlocks(entry.key().toByteArray(), Blocks.decodeBlock(Family.BLOCKS, entry.value()));
            default -> null;
        };
    }

    private static byte @Nullable [] skipVersionsAbove(byte[] key, long version) {
        return Versions.decodeVersion(key) > version
                ? Keys.append(removeLastNumber(key), Keys.invertOrder(version))
                : null;
    }

    /**
     * A version that has {@code block} also has the table's later live blocks up to the end of that span of its lineage, because
     * a truncation or drop that hid them would hide {@code block} too.
     */
    private byte @Nullable [] skipLiveBlocks(byte[] key, LocatedBlock block) {
        Lineage lineage = getLineage(decodeTable(key), database.getVersion());
        if (!containsBlock(lineage, key, block)) {
            return null;
        }
        Lineage.Span span = lineage.findSpan(block.getBlock().getAddedVersion());
        byte[] tableKey = removeLastNumber(key);
        if (span.next() == null) {
            return Keys.getPrefixEnd(tableKey);
        }
        long blockId = findLateIdInSpan(tableKey, block.getBlock().getId(), span);
        return blockId == block.getBlock().getId() ? null : Keys.append(tableKey, blockId);
    }

    /**
     * Returns an id near the last of {@code span}, from {@code minBlockId} on. A restore does not record that id, but its own first one is
     * above it. Each probe can read pages of every run, so the stride doubles from both ends until one passes the id, and then halves.
     */
    private long findLateIdInSpan(byte[] tableKey, long minBlockId, Lineage.Span span) {
        long low = minBlockId;
        long high = requireNonNull(span.next()).getFirstBlockId();
        for (long stride = MIN_STRIDE_IDS; high - low > 2 * stride; stride *= 2) {
            if (!isNextBlockInSpan(tableKey, low + stride, span)) {
                high = low + stride;
                break;
            }
            low += stride;
            if (isNextBlockInSpan(tableKey, high - stride, span)) {
                low = high - stride;
                break;
            }
            high -= stride;
        }
        while (high - low > MIN_STRIDE_IDS) {
            long middle = low + (high - low) / 2;
            if (isNextBlockInSpan(tableKey, middle, span)) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isNextBlockInSpan(byte[] tableKey, long minBlockId, Lineage.Span span) {
        workCount++;
        Cursor cursor = view.scan(Family.BLOCKS, Keys.append(tableKey, minBlockId), Keys.getPrefixEnd(tableKey));
        return cursor.nextIncludingHidden()
                && !cursor.isHidden()
                && DatabaseFamily.BLOCKS.getWrittenVersion(cursor.getKey(), cursor.getValue()) <= span.lastVersion();
    }

    private static byte[] removeLastNumber(byte[] key) {
        return Arrays.copyOf(key, key.length - Long.BYTES);
    }

    private String decodeTable(byte[] key) {
        return Keys.decodeName(key, databaseKey.length);
    }

    private Lineage getLineage(String table, long version) {
        Lineage lineage = lineages.computeIfAbsent(version, key -> new Lineage(view, name, database, key));
        return table.equals(NO_TABLE) ? lineage : lineage.forTable(Keys.append(databaseKey, table));
    }

    /** Returns the locations that {@code entries} reference. The entries of an unfinished commit are not references. */
    List<BlockLocation> getLocations(List<Entry> entries) {
        return entries.stream()
                .map(entry -> entry.descriptor().decodeBlock(entry.value()))
                .filter(Objects::nonNull)
                .filter(this::isCommitted)
                .map(LocatedBlock::getLocation)
                .toList();
    }

    boolean isNeeded(Entry entry) {
        if (database.getDropped()) {
            // An unfinished import only looks dropped.
            return database.hasPendingImport();
        }
        return entry.descriptor().isNeeded(this, entry.key().toByteArray(), entry.value());
    }

    DatabaseEntry getDatabase() {
        return database;
    }

    /** A search by time needs the times at which the database began and at which each retained version ended. */
    boolean isManifestNeeded(long version) {
        return version == database.getFirstVersion()
                || retention.isRetained(version)
                || retention.isRetained(version - 1);
    }

    /** Returns a needed manifest without the content of expired versions, if it has any. */
    private Optional<Manifest> redactManifest(Entry entry) {
        long version = Versions.decodeVersion(entry.key().toByteArray());
        if (retention.isRetained(version) && retention.isRetained(version - 1)) {
            return Optional.empty();
        }
        Manifest manifest = Versions.MANIFESTS.parseValue(entry.value());
        Manifest.Builder redacted = manifest.toBuilder();
        if (!retention.isRetained(version)) {
            redacted.clearMessage().clearTables().clearRestoredTables();
        } else if (ErasureMigration.quotesPredicate(view, manifest)) {
            redacted.setMessage(ErasureMigration.REDACTED_MESSAGE);
        }
        return Optional.of(redacted.build()).filter(result -> !result.equals(manifest));
    }

    boolean isBlockNeeded(byte[] key, LocatedBlock block) {
        return !isCommitted(block)
                || isInRetainedVersion(
                        decodeTable(key),
                        block.getBlock().getAddedVersion(),
                        lineage -> containsBlock(lineage, key, block));
    }

    private boolean containsBlock(Lineage lineage, byte[] key, LocatedBlock block) {
        return lineage.containsBlock(block)
                && findDefinition(decodeTable(key), lineage)
                        // Release 0.3.0 accepted staged blocks in the commit that dropped their table.
                        .filter(definition -> !definition.getDropped()
                                && definition.getFirstBlockId()
                                        <= block.getBlock().getId())
                        .isPresent();
    }

    boolean isVectorNeeded(byte[] key) {
        long version = Versions.decodeVersion(key);
        if (retention.isRetained(version)) {
            return true;
        }
        byte[] blockKey = DeletionVectors.decodeBlockKey(key);
        if (Blocks.decodeBlockId(blockKey) < database.getFork().getFirstBlockId()) {
            return isInRetainedVersion(
                    decodeTable(key),
                    version,
                    lineage -> usesEntry(DeletionVectors.findEntry(view, blockKey, lineage), version));
        }
        LocatedBlock block = Blocks.findBlock(view, blockKey);
        return block != null
                && isInRetainedVersion(
                        decodeTable(key),
                        version,
                        lineage -> containsBlock(lineage, blockKey, block)
                                && usesEntry(DeletionVectors.findEntry(view, blockKey, lineage), version));
    }

    private static boolean usesEntry(DeletionVectorRecord entry, long version) {
        return entry.getVersion() == version || entry.getBaseVersion() == version;
    }

    /**
     * R62: if a row of a retained block is marked in every retained version that has the block, returns {@link #getMarkVersion}. A vector
     * only grows until a restore, so the versions that {@link #isInRetainedVersion} tests have the fewest marks.
     */
    private OptionalLong findExpiredMark(byte[] blockKey) {
        LocatedBlock block = Blocks.findBlock(view, blockKey);
        if (block == null) {
            return OptionalLong.empty();
        }
        List<DeletionVectorRecord> records = new ArrayList<>();
        long addedVersion = block.getBlock().getAddedVersion();
        List<Set<Integer>> vectors = new ArrayList<>();
        boolean hasUnmarkedVersion = isInRetainedVersion(decodeTable(blockKey), addedVersion, lineage -> {
            if (!containsBlock(lineage, blockKey, block)) {
                return false;
            }
            DeletionVectorRecord record = DeletionVectors.findEntry(view, blockKey, lineage);
            DeletionVector vector = DeletionVectors.readVector(view, blockKey, record, lineage);
            workCount += vector.getRowsCount() / VECTOR_ROWS_PER_WORK;
            records.add(record);
            vectors.add(new HashSet<>(vector.getRowsList()));
            // A copy starts with the marks that its source got during the rewrite. While retained, that source answers
            // for them. A branch answers for the marks of its published blocks until it is dropped.
            return vector.getVersion() == 0
                    || (vector.getVersion() == addedVersion
                            && retention.isRetained(addedVersion - 1)
                            && !dropHorizons.get().containsKey(addedVersion));
        });
        boolean hasExpiredRow = !hasUnmarkedVersion
                && !vectors.isEmpty()
                && vectors.get(0).stream().anyMatch(row -> vectors.stream().allMatch(rows -> rows.contains(row)));
        return hasExpiredRow ? records.stream().mapToLong(this::getMarkVersion).min() : OptionalLong.empty();
    }

    /** Returns the lowest horizon of an erasure that can cover a row of {@code vector}. */
    private long getMarkVersion(DeletionVectorRecord vector) {
        long version = vector.getFirstMarkVersion();
        return Math.min(version, dropHorizons.get().getOrDefault(version, version));
    }

    private long findMinMarkVersion(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> entry.descriptor() == DatabaseFamily.DELETION_VECTORS)
                .mapToLong(entry -> getMarkVersion(DeletionVectors.ENTRIES.parseValue(entry.value())))
                .min()
                .orElse(BlockedErasures.NO_MARK);
    }

    boolean isDefinitionNeeded(byte[] key) {
        String table = Keys.decodeName(key, databaseKey.length);
        long version = Versions.decodeVersion(key);
        return isInRetainedVersion(
                table,
                version,
                lineage -> findDefinition(table, lineage)
                        .filter(definition ->
                                definition.getVersion() == version || definition.getMetadataVersion() == version)
                        .isPresent());
    }

    boolean isOffsetNeeded(byte[] offsetKey, long version) {
        String offset = Keys.decodeName(offsetKey, databaseKey.length);
        return retention.isRetained(version)
                || isInRetainedVersion(
                        NO_TABLE,
                        version,
                        lineage -> version
                                == offsetVersions.computeIfAbsent(
                                        new NameVersion(offset, lineage.getVersion()),
                                        key -> Offsets.findChangedVersion(view, name, offset, lineage)));
    }

    /**
     * Only a restore brings an entry back, so it suffices to test the first retained version after it was written and
     * after each restore.
     */
    private boolean isInRetainedVersion(String table, long writtenVersion, Predicate<Lineage> isInVersion) {

        if (writtenVersion < database.getFirstVersion()) {
            // A dropped predecessor wrote it, although a branch may inherit another entry with that version.
            return false;
        }
        Long version = retention.findCeiling(writtenVersion);
        while (version != null) {
            Lineage lineage = getLineage(table, version);
            int knownSpanCount = lineage.getKnownSpanCount();
            boolean isFound = isInVersion.test(lineage);
            workCount += 1 + SPAN_WORK_COUNT * (lineage.getKnownSpanCount() - knownSpanCount);
            if (isFound) {
                return true;
            }
            Long nextRestore = findNextRestore(table, version);
            version = nextRestore == null ? null : retention.findCeiling(nextRestore);
        }
        return false;
    }

    private @Nullable Long findNextRestore(String table, long version) {
        Long ofDatabase = getRestoreVersions(NO_TABLE).higher(version);
        Long ofTable = database.getTableRestoreVersion() == 0
                ? null
                : getRestoreVersions(table).higher(version);
        return ofTable == null || (ofDatabase != null && ofDatabase < ofTable) ? ofDatabase : ofTable;
    }

    /** Returns the restores that name {@code table}. Omits retained ones that equal an earlier retained version or another retained restore. */
    private NavigableSet<Long> getRestoreVersions(String table) {
        return restoreVersionsByTable.computeIfAbsent(table, unused -> {
            NavigableSet<Long> versions = new TreeSet<>();
            Set<Long> sources = new HashSet<>();
            long horizon = Retention.getHorizon(database);
            Iterator<RestoreEntry> restores = table.equals(NO_TABLE)
                    ? Lineage.scanRestores(view, name, database)
                    : Lineage.scanTableRestores(view, Keys.append(databaseKey, table), database, database.getVersion());
            restores.forEachRemaining(restore -> {
                if (restore.getVersion() < horizon) {
                    versions.add(requireNonNull(retention.findCeiling(restore.getVersion())));
                } else if (restore.getSourceVersion() < horizon && sources.add(restore.getSourceVersion())) {
                    versions.add(restore.getVersion());
                }
            });
            return versions;
        });
    }

    private Optional<TableDefinition> findDefinition(String table, Lineage lineage) {
        return definitions.computeIfAbsent(
                new NameVersion(table, lineage.getVersion()),
                key -> Optional.ofNullable(
                        Tables.findLastDefinition(view, Tables.encodeTableKey(name, table), lineage)));
    }

    private boolean isCommitted(LocatedBlock block) {
        return block.getBlock().getId() < PreparedCommits.getFirstUncommittedId(database);
    }
}
