# TRY in Python returned the values of other rows

**Found by** the new differential test of predicates.

**Symptom.** `id > 3 AND TRY(x::SMALLINT) > 6` selected and deleted the wrong rows. Within a `CASE`, `TRY` also returned uninitialized values.

**Cause.** DuckDB 1.5 gets a `TRY` wrong if it runs on a selection of rows and none of them fails, with or without its optimizer. DuckDB 2.0.1 does not.

**Fix.** With DuckDB 1, each `TRY` is put into a lambda, whose input has no selection. The result keeps the column names of the query as written.

**Test.** `test_predicate_that_once_selected_other_rows` and `test_try_keeps_column_names_and_groups`.

**Cost.** Speed was not measured.
