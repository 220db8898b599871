# Python's read_changes showed a delete as an insert

**Found by** an independent test of other projects' bug reports.

**Symptom.** For a table with a column `_change`, the result had that name twice, and `to_pylist` kept the table's.

**Cause.** Only the command checked the names.

**Fix.** Python refuses such a table with the same message.

**Test.** `test_refuses_changes_of_table_with_their_column_name`.
