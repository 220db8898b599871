# A Spark join filtered other scans of its table

Found by an independent test of the connectors.

## Symptom

With default settings, a `NOT EXISTS` query omitted 90% of its rows, and a recursive query ended early.

## Cause

`VarveScan.filter` stored a join's keys in the scan. Spark shares that object among the copies of a plan node, as in a decorrelated subquery and in each step of a recursion.

## Fix

The scan is immutable. Spark's `BatchScanExec` calls `filter` and then `toBatch` on one thread, so the keys go to a new batch for that call alone.

One failure remains, which is Spark's. With `FROM recursion JOIN table` and a filter on the recursion, Spark 4.1 ends with `INTERNAL_ERROR: Found the unresolved operator`. It does so for a partitioned Parquet table too, and did with 0.5.0.
A source cannot see the plan when Spark asks whether it takes runtime filters. To take none would avoid the error, but a join with one day of a dimension would then fetch the whole table, ten times the bytes in `BatchTest`. The error is loud, and to swap the join's sides avoids it, so the filters stay.

## Test

`QueryPlanTest` compares eight plans with Parquet, and failed without the fix. `recursionCanBeTheLeftSideOfItsJoin` is expected to fail.
