# A SqlFilter with now() kept matching rows

**Found by** an independent test of tables.

**Symptom.** A filter `expires < now()` that was compiled once deleted a row only if it shared a block with an older one.

**Cause.** The ranges had the `now()` of the compilation, and each block was matched with its own. Python's delete kept the matches of an attempt, and took a new `now()` for the next.

**Fix.** A commit begins one DuckDB transaction through `RowMatcher`, computes the ranges in it, and matches the blocks of all its attempts in it. A block is read before the statement, so a failed read does not end that transaction. Python keeps its `Predicate` across attempts.

**Test.** `SqlFilterTest.eachCommitHasItsOwnTime`, and `test_all_attempts_of_a_delete_have_one_time`.

**Cost.** `SqlFilter.getRowFilter().ranges()` is empty, because no range holds at all times. A commit still skips blocks.
