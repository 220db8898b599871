package io.varve.table;

import io.varve.client.BlockInfo;
import io.varve.protocol.Limits;
import io.varve.protocol.v1.RowMove;
import io.varve.table.RewriteProgress.Removal;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;

/** Describes the copies of one commit to the leader, as far as its limits allow, so that it can move concurrent marks to them. */
final class RowMoves {
    private int remainingMoveCount = Limits.MAX_MARKED_BLOCKS_PER_COMMIT;
    private int remainingEntryCount = Limits.MAX_MOVE_ENTRIES_PER_COMMIT;

    /**
     * @param current the removed block, with the marks that the commit omits or inherits
     * @param firstRow the number of rows that were copied before those of the block, as {@code positions} counts them
     * @param firstPosition the number of rows in the table's copies before those that {@code positions} counts
     */
    Optional<RowMove> describeMove(
            Removal removal, BlockInfo current, CopyPositions positions, long firstRow, long firstPosition) {
        BitSet omittedRows = removal.getOmittedRows();
        int copiedCount = BlockStatistics.parseMetadata(current.getMetadata()).rowCount() - omittedRows.cardinality();
        int positionCount = positions.isSorted(firstRow) ? copiedCount : 0;
        int entryCount = current.getMarkedRowCount() + omittedRows.cardinality() + positionCount;
        if (remainingMoveCount == 0 || entryCount > remainingEntryCount) {
            return Optional.empty();
        }
        RowMove.Builder move = RowMove.newBuilder()
                .setBlockId(current.getId())
                .setFirstPosition(firstPosition + (positionCount == 0 ? firstRow : 0));
        for (int row = 0; row < positionCount; row++) {
            OptionalLong position = positions.findPosition(firstRow + row);
            if (position.isEmpty() || position.getAsLong() > Integer.MAX_VALUE) {
                return Optional.empty();
            }
            move.addPositions((int) position.getAsLong());
        }
        current.getMarkedRows().stream().forEach(move::addMarkedRows);
        omittedRows.stream().forEach(move::addOmittedRows);
        remainingMoveCount--;
        remainingEntryCount -= entryCount;
        return Optional.of(move.build());
    }
}
