# Python's delete removed the rows whose TRY_CAST fails

**Found by** an independent test of tables.

**Symptom.** `TRY_CAST(i AS TINYINT) > 50` also deleted 300 and 70000. So did `replace`, and `filter=` returned them.

**Cause.** DuckDB 1.5's `expression_rewriter` drops the cast. [The earlier fix](bug-try-cast-selected-extra-rows.md) reached only queries.

**Fix.** Rows are selected [without the optimizer](../duckdb-optimizers.md). The special case for `TRY_CAST` is removed.

**Test.** `test_predicate_that_once_selected_other_rows`.
