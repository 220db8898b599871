# A Python query selected the rows whose TRY_CAST fails

**Symptom.** `WHERE try_cast(i AS TINYINT) <> 100` also returned 300, for which the condition is null.

**Cause.** DuckDB 1.5 moves a comparison's integer cast from the column to the constant, and treats `TRY_CAST` like `CAST`. It does so without Varve too.
Of its 33 optimizers, only disabling `expression_rewriter` gives the right rows.

**Fix.** A query with `TRY_CAST` or `TRY` runs without that optimizer. Other queries keep it.

The plan from which blocks are skipped needs the same optimizer, because it folds the constants. There, each `TRY_CAST` is wrapped in `TRY`, which the rule does not
look into. So the query's other conditions still skip blocks. `TRY` refuses a subquery or an aggregate, and such a query then reads all blocks.
The query that runs is not wrapped, because that would rename its result columns.

**Test.** `test_failed_cast_is_null`, and a case of `test_reads_only_needed_blocks`.

**Cost.** Speed was not measured.
