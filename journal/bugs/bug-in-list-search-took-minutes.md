# An IN list with ORDER BY and LIMIT took minutes

**Found by** an independent test of tables.

**Symptom.** `WHERE id IN (1,000 values) ORDER BY ts DESC LIMIT 20` took 207 s on 3 million rows, and timed out in Python.

**Cause.** The search for the top rows compared each row with each value. The search for a join's keys did the same.

**Fix.** An `IN` list is one lookup in a sorted set. Any other predicate gets eight comparisons for each row of a block, and further rows count as unknown, which only skips fewer blocks.

**Test.** `PagedWorkTest.searchTestsFewRowsUnderAPredicateOfManyTerms`. Python's query took 2 s on a busy machine.
