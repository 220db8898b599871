# A Python query for the latest row invented a row of nulls

**Found by** an independent test of other projects' bug reports.

**Symptom.** `QUALIFY row_number() OVER (ORDER BY t DESC) = 1` returned a row of nulls if nothing matched, and misplaced a NaN.

**Cause.** DuckDB 1.5's `top_n_window_elimination` makes it an aggregate.

**Fix.** Queries run with [a list of optimizers](../duckdb-optimizers.md), which lacks it.

**Test.** `test_queries_return_the_same_rows`.
