# A running sum in Python was its partition's total

**Found by** an independent test of other projects' bug reports.

**Symptom.** `sum(x) OVER (PARTITION BY k ROWS UNBOUNDED PRECEDING)` gave 40, 40, 40, 40 for 10, 20, 30, 40.

**Cause.** DuckDB 1.5's `window_self_join` ignores the frame.

**Fix.** Queries run with [a list of optimizers](../duckdb-optimizers.md), which lacks it.

**Test.** `test_queries_return_the_same_rows`.
