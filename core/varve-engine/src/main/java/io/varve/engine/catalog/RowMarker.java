package io.varve.engine.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.varve.engine.format.DeletionVectorRecord;
import io.varve.engine.index.IndexView;
import io.varve.engine.state.Decision;
import io.varve.engine.state.FailureException;
import io.varve.engine.state.Keys;
import io.varve.protocol.BlockHeader;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.DeletionVector;
import io.varve.protocol.v1.FailureCode;
import io.varve.protocol.v1.LocatedBlock;
import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.TableChange;
import io.varve.protocol.v1.TableDelta;
import java.util.HashSet;

/**
 * Decides the marks of one commit, and the removals of blocks that may have marks (R60).
 *
 * <p>Invariant: each row leaves a table at most once, and never returns except by a restore. So a commit marks only unmarked rows of
 * live blocks, and removes a block only with the vector that its client saw. For example, a compaction reads block 3, an upsert marks
 * row 7 of it, and the compaction's removal is refused: its copy would bring row 7 back. In the other order the upsert is refused, because
 * its mark would miss the copy. Two upserts that mark different rows of block 3 both succeed, and so does a rewrite whose
 * removals a {@link MarkMover} checks.
 */
final class RowMarker {
    private final Decision decision;
    private final IndexView view;
    private final String name;

    /** The version before the commit. */
    private final Lineage lineage;

    private final boolean isDryRun;
    private int vectorRowCount;

    /** In a dry run, the commit's staged blocks have no entries yet. */
    RowMarker(Decision decision, String name, Lineage lineage, boolean isDryRun) {
        this.decision = decision;
        this.view = decision.getView();
        this.name = name;
        this.lineage = lineage;
        this.isDryRun = isDryRun;
    }

    /** Refuses the removal at {@code index} of {@code change} unless the block has the vector that the change names, or a move. */
    static void checkRemoval(IndexView view, byte[] blockKey, Lineage lineage, TableChange change, int index) {
        if (MarkMover.hasMove(change, change.getRemovedBlockIds(index))) {
            return;
        }
        long expected = change.getRemovedVectorVersionsCount() == 0 ? 0 : change.getRemovedVectorVersions(index);
        long actual = DeletionVectors.findEntry(view, blockKey, lineage).getVersion();
        if (actual != expected) {
            throw Databases.newConflict(
                    FailureCode.VERSION_CONFLICT,
                    Keys.decodeName(blockKey, 0),
                    lineage.getDatabase(),
                    "the deletion vector of block %d of table '%s' has version %d, and the commit expected %s"
                            .formatted(
                                    change.getRemovedBlockIds(index),
                                    change.getTable(),
                                    actual,
                                    expected == 0
                                            ? "no marked row; 'varve compact --marked-rows' applies them"
                                            : Long.toUnsignedString(expected)));
        }
    }

    /** Records the marks of {@code change} with the next version, and in {@code delta}. The table starts at {@code firstBlockId}. */
    void markRows(TableChange change, byte[] tableKey, long firstBlockId, TableDelta.Builder delta) {
        long copiedMarkVersion = change.getMarksList().stream().anyMatch(RowMarks::hasAddedBlockIndex)
                ? findCopiedMarkVersion(change, tableKey)
                : 0;
        Lineage tableLineage = lineage.forTable(tableKey);
        Blocks.prefetchBlocks(
                view,
                tableKey,
                tableLineage,
                change.getMarksList().stream()
                        .map(marks -> getBlockId(marks, delta))
                        .toList());
        for (RowMarks marks : change.getMarksList()) {
            long blockId = getBlockId(marks, delta);
            byte[] blockKey = Keys.append(tableKey, blockId);
            DeletionVectorRecord previous = DeletionVectorRecord.getDefaultInstance();
            if (marks.hasBlockId()) {
                LocatedBlock block = Blocks.getLiveBlock(view, change.getTable(), blockKey, firstBlockId, tableLineage);
                checkRange(change, marks, block.getBlock().getMetadata());
                previous = DeletionVectors.findEntry(view, blockKey, tableLineage);
                delta.addMarkedBlockIds(blockId).setMarkedRowCount(delta.getMarkedRowCount() + marks.getRowsCount());
            } else if (marks.getAddedBlockIndex() >= change.getStagedBlockCount()) {
                int index = marks.getAddedBlockIndex() - change.getStagedBlockCount();
                checkRange(change, marks, change.getAddedBlocks(index).getMetadata());
            } else if (!isDryRun) {
                LocatedBlock staged = requireNonNull(Blocks.findBlock(view, blockKey));
                checkRange(change, marks, staged.getBlock().getMetadata());
            }
            addRows(
                    change,
                    marks,
                    blockKey,
                    previous,
                    marks.hasBlockId() ? lineage.getVersion() + 1 : copiedMarkVersion);
        }
    }

    /** Returns a version before which no row was marked that the added blocks of {@code change} may have copied with its mark (R62). */
    private long findCopiedMarkVersion(TableChange change, byte[] tableKey) {
        if (MarkMover.countUnmovedVectors(change) > 0) {
            return 0;
        }
        if (change.getMovesCount() == 0) {
            return lineage.getVersion() + 1;
        }
        Lineage latest = lineage.forTable(tableKey);
        Lineage oldest = new Lineage(view, name, lineage.getDatabase(), Retention.getHorizon(lineage.getDatabase()))
                .forTable(tableKey);
        Blocks.prefetchBlocks(view, tableKey, oldest, Lists.transform(change.getMovesList(), RowMove::getBlockId));
        long minVersion = lineage.getVersion() + 1;
        for (RowMove move : change.getMovesList()) {
            byte[] blockKey = Keys.append(tableKey, move.getBlockId());
            DeletionVectorRecord source = DeletionVectors.findEntry(view, blockKey, latest);
            if (source.getVersion() != 0) {
                // Otherwise a block that is marked during each of its rewrites would never lose its first mark.
                boolean omitsExpiredRows = source.getFirstMarkVersion() <= oldest.getVersion()
                        && Blocks.findBlock(view, blockKey, oldest) != null
                        && new HashSet<>(move.getOmittedRowsList())
                                .containsAll(DeletionVectors.findVector(view, blockKey, oldest)
                                        .getRowsList());
                minVersion =
                        Math.min(minVersion, omitsExpiredRows ? oldest.getVersion() + 1 : source.getFirstMarkVersion());
            }
        }
        return minVersion;
    }

    private static long getBlockId(RowMarks marks, TableDelta.Builder delta) {
        return marks.hasBlockId() ? marks.getBlockId() : delta.getFirstBlockId() + marks.getAddedBlockIndex();
    }

    private static void checkRange(TableChange change, RowMarks marks, ByteString blockMetadata) {
        int rowCount = BlockHeader.readRowCount(blockMetadata);
        int lastRow = marks.getRows(marks.getRowsCount() - 1);
        if (lastRow >= rowCount) {
            throw new FailureException(
                    FailureCode.ROW_NOT_FOUND,
                    "The commit marks row %d of a block of table '%s' that has %d typed rows"
                            .formatted(lastRow, change.getTable(), rowCount));
        }
    }

    private void addRows(
            TableChange change, RowMarks marks, byte[] blockKey, DeletionVectorRecord previous, long markVersion) {
        DeletionVector earlier = DeletionVectors.readVector(view, blockKey, previous, lineage);
        DeletionVector added = DeletionVector.newBuilder()
                .setVersion(lineage.getVersion() + 1)
                .addAllRows(marks.getRowsList())
                .build();
        DeletionVector vector = DeletionVectors.uniteRows(added.getVersion(), earlier, added);
        if (vector.getRowsCount() < earlier.getRowsCount() + added.getRowsCount()) {
            throw newConflict("a row that the commit marks in block %d of table '%s' is already marked"
                    .formatted(marks.getBlockId(), change.getTable()));
        }
        checkLimits(change, blockKey, vector);
        DeletionVectors.putVector(decision.getBatch(), blockKey, previous, added, vector, markVersion);
    }

    /** Exceeding a limit is a conflict, because the client's next attempt sees the larger vectors, and rewrites blocks instead. */
    private void checkLimits(TableChange change, byte[] blockKey, DeletionVector vector) {
        vectorRowCount += vector.getRowsCount();
        if (vector.getRowsCount() > Limits.MAX_MARKED_ROWS_PER_BLOCK
                || vectorRowCount > Limits.MAX_MARKED_ROWS_PER_COMMIT) {
            throw newConflict(
                    "block %d of table '%s' would have %d marked rows, and the commit's blocks at least %d; the limits are %d and %d"
                            .formatted(
                                    Blocks.decodeBlockId(blockKey),
                                    change.getTable(),
                                    vector.getRowsCount(),
                                    vectorRowCount,
                                    Limits.MAX_MARKED_ROWS_PER_BLOCK,
                                    Limits.MAX_MARKED_ROWS_PER_COMMIT));
        }
    }

    private FailureException newConflict(String detail) {
        return Databases.newConflict(FailureCode.VERSION_CONFLICT, name, lineage.getDatabase(), detail);
    }
}
