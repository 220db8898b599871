# Python's delete with date_trunc removed rows with a null

**Found by** an independent test of other projects' bug reports.

**Symptom.** `date_trunc('week', t) <> '2027-01-10'` deleted the rows in which `t` is null.

**Cause.** DuckDB 1.5's `expression_rewriter` folds the comparison to true if the constant is not the start of the unit.

**Fix.** Rows are selected [without the optimizer](../duckdb-optimizers.md), and queries run without that one.

**Test.** `test_predicate_that_once_selected_other_rows`.
