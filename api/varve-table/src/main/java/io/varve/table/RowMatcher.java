package io.varve.table;

import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** A {@link RowFilter#matcher} whose result can depend on the time. A {@link TableTransaction} evaluates it at one instant. */
public interface RowMatcher extends Function<RowBlock, BitSet> {
    /** Fixes the time until {@link #endEvaluation}, and returns ranges that contain every row that matches then. Calls may nest. */
    List<ColumnRange> beginEvaluation();

    /** It must not throw, because the commit may have taken effect. */
    void endEvaluation();
}
