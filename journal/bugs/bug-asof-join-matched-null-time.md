# Python's ASOF join matched rows whose time was null

**Found by** an independent test of the fixes of queries. With `ON l.k = r.k AND l.t >= r.t`, a left row with a null `t` got a match. Release 0.5.0 has it too.

**Cause.** A bug in the ASOF operator of DuckDB 1.5, if the join also has an equality. The loop join that DuckDB selects for a small left side is correct, but does not serve `RIGHT` and `FULL` joins. DuckDB 2.0 is correct.

**Fix.** On DuckDB 1, `_asof_joins.py` adds an equality to `ON` that is false if either time is null. With `USING`, or if DuckDB [cannot print the query](bug-join-by-or-took-quadratic-time.md), it selects the loop join, and refuses a `RIGHT` or `FULL` join.

**Test.** `test_asof_join_matches_no_null_time` compares six join types with rows that it computes.

**Cost.** The loop join is quadratic. Speed was not measured.
