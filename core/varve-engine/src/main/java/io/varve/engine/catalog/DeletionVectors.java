package io.varve.engine.catalog;

import com.google.common.collect.Ordering;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.index.Family;
import io.varve.engine.index.IndexView;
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
 * <p>An entry is keyed by database, table, block id and inverted version, and holds all rows that are marked up to that version. The
 * newest entry within a {@link Lineage} counts, so restores and old versions need no rule of their own. For example, version 5 marks
 * row 7 and version 6 row 9, and version 7 restores version 5. The entries are 5: [7] and 6: [7, 9], and version 7 reads [7].
 */
public final class DeletionVectors {
    static final StateFamily<DeletionVector> VECTORS = new StateFamily<>(
            Family.DELETION_VECTORS,
            DeletionVectorRecord.parser(),
            CatalogRecords::toRecord,
            CatalogRecords::toMessage);

    private DeletionVectors() {}

    /** Returns the vector of a block in the version of {@code lineage}. Without a marked row, its version is zero. */
    static DeletionVector findVector(IndexView view, byte[] blockKey, Lineage lineage) {
        DeletionVector vector = lineage.getDatabase().getHasDeletionVectors()
                ? VersionedEntries.findEntry(view, VECTORS, blockKey, lineage)
                : null;
        return vector == null ? DeletionVector.getDefaultInstance() : vector;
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
        if (blocks.isEmpty()
                || !lineage.getDatabase().getHasDeletionVectors()
                || !view.scan(
                                Family.DELETION_VECTORS,
                                Keys.append(tableKey, blocks.get(0).getId()),
                                Keys.append(
                                        tableKey, blocks.get(blocks.size() - 1).getId() + 1))
                        .next()) {
            return false;
        }
        view.prefetch(blocks.stream()
                .<Runnable>map(block -> () -> findVector(view, Keys.append(tableKey, block.getId()), lineage))
                .toList());
        return true;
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
        List<Integer> rows = VECTORS.parseValue(value).getRowsList();
        int rowCount = BlockHeader.readRowCount(block.getBlock().getMetadata());
        return rows.stream().allMatch(row -> row >= 0 && row < rowCount)
                        && Ordering.natural().isStrictlyOrdered(rows)
                ? Optional.empty()
                : Optional.of(
                        "The deletion vector of block %d in version %d has a row that is repeated, or is not one of the block's %d"
                                .formatted(block.getBlock().getId(), Versions.decodeVersion(key), rowCount));
    }

    static byte[] decodeBlockKey(byte[] key) {
        return Arrays.copyOf(key, key.length - Long.BYTES);
    }
}
