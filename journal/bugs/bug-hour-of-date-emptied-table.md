# A delete with date_trunc('hour', DATE) emptied a table

**Found by** an independent test of other projects' bug reports.

**Symptom.** `date_trunc('hour', day) <> TIMESTAMP '2027-01-08'` deleted that day's rows too, and `=` selected nothing.

**Cause.** DuckDB 2.0.1's `expression_rewriter` makes it a range of one hour, which is empty as a `DATE`. The ranges that skip blocks came from the same rewrite.

**Fix.** Rows are selected, and their ranges computed, [without the optimizer](../duckdb-optimizers.md).

**Test.** `test_predicate_that_once_selected_other_rows`.
