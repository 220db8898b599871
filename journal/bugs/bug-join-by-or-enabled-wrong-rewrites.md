# A query that joined by an OR returned other rows

**Found by** an independent test of the fixes of queries. `NOT (a = b OR (a IS NULL AND b IS NULL))` returned a row with one null in Python, and `date_trunc('hour', day) >= coalesce(...)` an earlier row in Java too.

**Cause.** Such a query ran with DuckDB's `expression_rewriter` unless its plan compared a function with a constant. The rewriter also folds `coalesce` and `CASE`, and one wrong rule needs no constant.

**Fix.** No query runs with the rewriter. [Another fix](bug-join-by-or-took-quadratic-time.md) keeps the hash joins.

**Test.** `test_join_by_disjunction_returns_the_same_rows`. The two tests of when the rewriter ran are removed.
