# Python SQL returned the nested values of other rows

**Found by** an independent review of the fix that bounds the memory of absent columns. After a wide column was added, 7,270 of 10,000 rows had
another row's value in a struct within a struct. No release had the bug.

**Cause.** That fix made the scan yield slices, and DuckDB does not apply a struct's offset to its grandchildren. The suggested cause was right.

**Fix.** The scan copies each slice but the first, so that every offset is 0, also for a user's own DuckDB.

**Test.** `test_sql_reads_nested_struct_beside_wide_absent_column`.

**Cost.** One copy of a block that is sliced. Speed was not measured.
