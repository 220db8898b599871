package io.varve.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static io.varve.protocol.RequestValidator.checkLimit;

import io.varve.protocol.v1.RowMarks;
import io.varve.protocol.v1.RowMove;
import io.varve.protocol.v1.TableChange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The part of {@link RequestValidator} for the fields that concern deletion vectors. */
final class MarkValidator {
    private MarkValidator() {}

    static void validateChanges(List<TableChange> changes) {
        int blockCount = 0;
        int rowCount = 0;
        int declaredRowCount = 0;
        for (TableChange change : changes) {
            declaredRowCount += validateDeletedRows(change);
            checkArgument(
                    change.getRemovedVectorVersionsCount() == 0
                            || change.getRemovedVectorVersionsCount() == change.getRemovedBlockIdsCount(),
                    "removed_vector_versions has %s entries; expected 0, or %s as removed_block_ids",
                    change.getRemovedVectorVersionsCount(),
                    change.getRemovedBlockIdsCount());
            checkArgument(
                    !change.getRowsUnchanged()
                            || !(change.getDrop()
                                    || change.getTruncate()
                                    || change.getInsertion().getBlockCount() > 0
                                    || change.getMarksList().stream().anyMatch(RowMarks::hasBlockId)),
                    "Table '%s' has rows_unchanged, and is also dropped or truncated, or has an insertion or marks with a block_id",
                    change.getTable());
            if (change.getMarksCount() > 0) {
                blockCount += change.getMarksCount();
                checkLimit("Marked block count", blockCount, Limits.MAX_MARKED_BLOCKS_PER_COMMIT);
                rowCount += validateMarks(change);
            }
        }
        checkLimit("Marked row count", rowCount, Limits.MAX_MARKED_ROWS_PER_COMMIT);
        checkLimit("Row count of deleted_rows", declaredRowCount, Limits.MAX_DECLARED_ROWS_PER_COMMIT);
        int moveCount = 0;
        int entryCount = 0;
        for (TableChange change : changes) {
            moveCount += change.getMovesCount();
            entryCount += validateMoves(change);
        }
        checkLimit("Move count", moveCount, Limits.MAX_MARKED_BLOCKS_PER_COMMIT);
        checkLimit("Entry count of moves", entryCount, Limits.MAX_MOVE_ENTRIES_PER_COMMIT);
    }

    /** Returns the number of their rows and positions. */
    private static int validateMoves(TableChange change) {
        if (change.getMovesCount() == 0 && change.getCopyRowCountsCount() == 0) {
            return 0;
        }
        checkArgument(
                change.getCopyRowCountsCount() <= change.getStagedBlockCount() + change.getAddedBlocksCount()
                        && change.getCopyRowCountsList().stream().allMatch(count -> count > 0),
                "The copy_row_counts of table '%s' are more than its added blocks, or are not from 1 to 2^31 - 1",
                change.getTable());
        Set<Long> removedIds = new HashSet<>(change.getRemovedBlockIdsList());
        int entryCount = 0;
        long previousId = 0;
        for (RowMove move : change.getMovesList()) {
            checkArgument(
                    move.getBlockId() > previousId && removedIds.contains(move.getBlockId()),
                    "The moves of table '%s' have block %s after %s; expected ascending ones of removed_block_ids",
                    change.getTable(),
                    move.getBlockId(),
                    previousId);
            previousId = move.getBlockId();
            validateOrder(change.getTable(), move.getMarkedRowsList());
            validateOrder(change.getTable(), move.getOmittedRowsList());
            entryCount += move.getMarkedRowsCount() + move.getOmittedRowsCount() + move.getPositionsCount();
        }
        return entryCount;
    }

    /** Returns their number. */
    private static int validateDeletedRows(TableChange change) {
        if (change.getDeletedRowsCount() == 0) {
            return 0;
        }
        Set<Long> blockIds = new HashSet<>(change.getRemovedBlockIdsList());
        int rowCount = 0;
        for (RowMarks rows : change.getDeletedRowsList()) {
            checkArgument(
                    !change.getRowsUnchanged() && rows.hasBlockId() && blockIds.remove(rows.getBlockId()),
                    "Each of the deleted_rows of table '%s' needs a distinct one of removed_block_ids, and they exclude rows_unchanged",
                    change.getTable());
            validateRows(change.getTable(), rows);
            rowCount += rows.getRowsCount();
        }
        return rowCount;
    }

    /** Returns the number of marked rows. */
    private static int validateMarks(TableChange change) {
        String table = change.getTable();
        checkArgument(
                !change.getDrop() && !change.getTruncate(),
                "Table '%s' has marks and is also dropped or truncated",
                table);
        Set<Long> blockIds = new HashSet<>(change.getRemovedBlockIdsList());
        Set<Integer> addedIndexes = new HashSet<>();
        int addedCount = change.getStagedBlockCount() + change.getAddedBlocksCount();
        int rowCount = 0;
        for (RowMarks marks : change.getMarksList()) {
            if (marks.hasBlockId()) {
                checkArgument(
                        blockIds.add(marks.getBlockId()),
                        "Block %s of table '%s' is marked twice, or is also removed",
                        marks.getBlockId(),
                        table);
            } else {
                checkArgument(
                        marks.hasAddedBlockIndex()
                                && Integer.compareUnsigned(marks.getAddedBlockIndex(), addedCount) < 0
                                && addedIndexes.add(marks.getAddedBlockIndex()),
                        "Each of the marks of table '%s' needs a block_id, or a distinct added_block_index below %s",
                        table,
                        addedCount);
            }
            checkLimit("Marked row count of a block", marks.getRowsCount(), Limits.MAX_MARKED_ROWS_PER_BLOCK);
            validateRows(table, marks);
            rowCount += marks.getRowsCount();
        }
        return rowCount;
    }

    private static void validateRows(String table, RowMarks marks) {
        checkArgument(marks.getRowsCount() > 0, "One of the marks of table '%s' has no rows", table);
        validateOrder(table, marks.getRowsList());
    }

    private static void validateOrder(String table, List<Integer> rows) {
        int previous = -1;
        for (int row : rows) {
            checkArgument(
                    row > previous,
                    "The marks of table '%s' have row %s after %s; expected ascending rows from 0 to 2^31 - 1",
                    table,
                    row,
                    previous);
            previous = row;
        }
    }
}
