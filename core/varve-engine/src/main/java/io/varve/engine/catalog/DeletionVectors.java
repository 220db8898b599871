package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
import io.varve.engine.index.WriteBatch;
import io.varve.engine.state.CatalogRecords;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.engine.state.StateFamily;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.v1.BlockDescriptor;
import io.varve.protocol.v1.DeletionVector;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Reads the marked rows of blocks. A mark deletes a row without a rewrite of its block, and {@link RowMarker} writes it.
 *
 * <p>An entry is keyed by database, table, block id and inverted version. The newest entry within a {@link Lineage} counts, so restores
 * and old versions need no rule of their own. It holds either all rows that are marked up to its version, or those since an earlier such
 * entry, its <em>base</em>. For example, version 5 marks row 7 and version 6 row 9, and version 7 restores version 5. The entries are 5: [7]
 * and 6: [9] with base 5. Version 6 reads [7, 9], and version 7 reads [7].
 */
public final class DeletionVectors {
    static final StateFamily<DeletionVectorRecord> ENTRIES =
            new StateFamily<>(Family.DELETION_VECTORS, DeletionVectorRecord.parser());

    private DeletionVectors() {}

    /** Returns the entry of a block that counts in the version of {@code lineage}. Without a marked row, its version is zero. */
    static DeletionVectorRecord findEntry(IndexView view, byte[] blockKey, Lineage lineage) {
        DeletionVectorRecord entry = lineage.getDatabase().getHasDeletionVectors()
                ? VersionedEntries.findEntry(view, ENTRIES, blockKey, lineage)
                : null;
        return entry == null ? DeletionVectorRecord.getDefaultInstance() : entry;
    }

    /** Returns the vector of a block, which the retained version of {@code lineage} must contain. */
    static DeletionVector findVector(IndexView view, byte[] blockKey, Lineage lineage) {
        return readVector(view, blockKey, findEntry(view, blockKey, lineage), lineage);
    }

    static DeletionVector readVector(IndexView view, byte[] blockKey, DeletionVectorRecord entry, Lineage lineage) {
        if (entry.getBaseVersion() == 0) {
            return CatalogRecords.toMessage(entry);
        }
        DeletionVectorRecord base =
                requireNonNull(ENTRIES.get(view, Inheritance.encodeKey(lineage, blockKey, entry.getBaseVersion())));
        return uniteRows(entry.getVersion(), CatalogRecords.toMessage(base), CatalogRecords.toMessage(entry));
    }

    /** Loads the pages of a block's vector. The version need not contain the block. */
    static void prefetchVector(IndexView view, byte[] blockKey, Lineage lineage) {
        long baseVersion = findEntry(view, blockKey, lineage).getBaseVersion();
        if (baseVersion != 0) {
            view.get(Family.DELETION_VECTORS, Inheritance.encodeKey(lineage, blockKey, baseVersion));
        }
    }

    /**
     * Records {@code vector}, which has the rows of {@code previous} and {@code added}. A new base is written once the rows since the last
     * one exceed twice the square root of all, which minimizes the sum of both for upserts of two rows in each block.
     */
    static void putVector(
            WriteBatch batch,
            byte[] blockKey,
            DeletionVectorRecord previous,
            DeletionVector added,
            DeletionVector vector,
            long firstMarkVersion) {
        boolean hasBase = previous.getBaseVersion() != 0;
        DeletionVector delta =
                hasBase ? uniteRows(vector.getVersion(), CatalogRecords.toMessage(previous), added) : added;
        DeletionVectorRecord.Builder entry =
                previous.getVersion() == 0 || delta.getRowsCount() > 2 * Math.sqrt(vector.getRowsCount())
                        ? CatalogRecords.toRecord(vector).toBuilder()
                        : CatalogRecords.toRecord(delta).toBuilder()
                                .setBaseVersion(hasBase ? previous.getBaseVersion() : previous.getVersion());
        entry.setFirstMarkVersion(previous.getVersion() == 0 ? firstMarkVersion : previous.getFirstMarkVersion());
        ENTRIES.put(batch, VersionedEntries.encodeKey(blockKey, vector.getVersion()), entry.build());
    }

    /** Merges two ascending lists. A row that both have appears once. */
    static DeletionVector uniteRows(long version, DeletionVector first, DeletionVector second) {
        DeletionVector.Builder union = DeletionVector.newBuilder().setVersion(version);
        int firstIndex = 0;
        int secondIndex = 0;
        while (firstIndex < first.getRowsCount() || secondIndex < second.getRowsCount()) {
            long firstRow = firstIndex < first.getRowsCount() ? first.getRows(firstIndex) : Long.MAX_VALUE;
            long secondRow = secondIndex < second.getRowsCount() ? second.getRows(secondIndex) : Long.MAX_VALUE;
            union.addRows((int) Math.min(firstRow, secondRow));
            firstIndex += firstRow <= secondRow ? 1 : 0;
            secondIndex += secondRow <= firstRow ? 1 : 0;
        }
        return union.build();
    }

    /** Returns {@code block} with its vector, if it has one. */
    static BlockDescriptor addVector(IndexView view, byte[] tableKey, Lineage lineage, BlockDescriptor block) {
        DeletionVector vector = findVector(view, Keys.append(tableKey, block.getId()), lineage);
        return vector.getVersion() == 0
                ? block
                : block.toBuilder().setDeletionVector(vector).build();
    }

    /** Returns whether any version has marked a row in the range of {@code blocks}, which are in id order, and loads their pages. */
    static boolean prefetchRange(IndexView view, byte[] tableKey, Lineage lineage, List<BlockDescriptor> blocks) {
        if (blocks.isEmpty() || !lineage.getDatabase().getHasDeletionVectors()) {
            return false;
        }
        Inheritance inheritance = lineage.getInheritance();
        if (!hasEntries(view, tableKey, blocks)
                && (inheritance == null || !hasEntries(view, inheritance.mapKey(tableKey), blocks))) {
            return false;
        }
        view.prefetch(blocks.stream()
                .<Runnable>map(block -> () -> prefetchVector(view, Keys.append(tableKey, block.getId()), lineage))
                .toList());
        return true;
    }

    private static boolean hasEntries(IndexView view, byte[] tableKey, List<BlockDescriptor> blocks) {
        return view.scan(
                        Family.DELETION_VECTORS,
                        Keys.append(tableKey, blocks.get(0).getId()),
                        Keys.append(tableKey, blocks.get(blocks.size() - 1).getId() + 1))
                .next();
    }

    /** R61: refuses to show {@code block} to a caller that would take its marked rows for rows of the table. */
    static void checkUnmarked(String table, long version, BlockDescriptor block) {
        if (block.hasDeletionVector()) {
            throw new FailureException(
                    FailureCode.BLOCK_HAS_MARKED_ROWS,
                    "Block %d of table '%s' has %d marked rows, which an upsert has replaced by version %d, and the request lacks accepts_deletion_vectors. Read the table with SQL or a table API of release 0.5.0 or later, or first run 'varve compact --marked-rows'"
                            .formatted(
                                    block.getId(),
                                    table,
                                    block.getDeletionVector().getRowsCount(),
                                    version));
        }
    }

    /** Returns why the entry {@code key} is invalid, for {@code fsck}. An entry can outlive its block until a release ends. */
    public static Optional<String> findDefect(IndexView view, byte[] key, ByteString value) {
        byte[] blockKey = decodeBlockKey(key);
        LocatedBlock block = Blocks.findBlock(view, blockKey);
        if (block == null) {
            return Optional.empty();
        }
        DeletionVectorRecord entry = ENTRIES.parseValue(value);
        if (entry.getBaseVersion() != 0
                && ENTRIES.get(view, VersionedEntries.encodeKey(blockKey, entry.getBaseVersion())) == null
                && isNeeded(view, key)) {
            return Optional.of("The deletion vector of block %d in version %d lacks its base of version %d"
                    .formatted(block.getBlock().getId(), entry.getVersion(), entry.getBaseVersion()));
        }
        List<Integer> rows = CatalogRecords.toMessage(entry).getRowsList();
        int rowCount = BlockHeader.readRowCount(block.getBlock().getMetadata());
        return rows.stream().allMatch(row -> row >= 0 && row < rowCount)
                        && Ordering.natural().isStrictlyOrdered(rows)
                ? Optional.empty()
                : Optional.of(
                        "The deletion vector of block %d in version %d has a row that is repeated, or is not one of the block's %d"
                                .formatted(block.getBlock().getId(), Versions.decodeVersion(key), rowCount));
    }

    /** A release may delete a base before an expired entry that refers to it. */
    private static boolean isNeeded(IndexView view, byte[] key) {
        String name = Keys.decodeName(key, 0);
        return new GarbageScan(view, name, requireNonNull(Databases.findEntry(view, name))).isVectorNeeded(key);
    }

    static byte[] decodeBlockKey(byte[] key) {
        return Arrays.copyOf(key, key.length - Long.BYTES);
    }
}
