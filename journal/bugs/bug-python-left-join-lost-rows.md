# A left join in Python lost rows

**Found by** an independent test of other projects' bug reports.

**Symptom.** A join to an `UNNEST` above `GROUP BY` counted 2 rows for 5.

**Cause.** DuckDB 1.5's `join_elimination` takes the other side for unique.

**Fix.** Queries run with [a list of optimizers](../duckdb-optimizers.md), which lacks it.

**Test.** `test_queries_return_the_same_rows`.
