package io.varve.table;

import io.varve.protocol.Limits;

/** Decides how many rows one commit marks, instead of rewriting their blocks. It leaves room below the leader's limits for concurrent marks. */
final class MarkBudget {
    /** Every listing returns a block's whole vector. Beyond this many rows, a rewrite adds little to the cost of each mark. */
    static final int MAX_BLOCK_ROW_COUNT = Limits.MAX_MARKED_ROWS_PER_BLOCK / 2;

    private int remainingBlockCount = Limits.MAX_MARKED_BLOCKS_PER_COMMIT;
    private int remainingRowCount = Limits.MAX_MARKED_ROWS_PER_COMMIT / 5 * 4;

    /** Returns whether the commit can write a further vector of {@code rowCount} rows, and then counts it. */
    boolean tryAddVector(int rowCount) {
        if (rowCount > Math.min(MAX_BLOCK_ROW_COUNT, remainingRowCount) || remainingBlockCount == 0) {
            return false;
        }
        remainingBlockCount--;
        remainingRowCount -= rowCount;
        return true;
    }
}
