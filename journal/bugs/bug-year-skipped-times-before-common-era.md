# year() skipped times before the year 1

**Found by** an independent test of vendors' documented behavior.

**Symptom.** `year(t) BETWEEN 40 AND 50` lost a `TIMESTAMPTZ` in 44 BC, in queries and deletes.

**Cause.** For that type DuckDB returns the year of the era, and `PlanExpressions` took the function for monotonic.

**Fix.** The range of such a year is united with all times before the year 1.

**Test.** `test_predicate_that_once_selected_other_rows`.

**Cost.** A Java delete has one range for each column, so with `year()` of a `TIMESTAMPTZ` it also reads the blocks of earlier years.
