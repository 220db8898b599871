# Absent and null columns exhausted memory

**Found by** independent tests of the tables and the clients. A query of one block took 1.8 GiB, a Python scan 1.2 GB, and appends with null columns
were refused.

**Cause.** Nulls take no space in a block or a frame, but full vectors once converted.

**Fix.** Queries allocate no absent column: the same query peaked at 200 MiB. Python adds nulls in slices of 16 MiB, and sizes an append's chunks by
the table's types. The node's limit is unchanged.

**Test.** `test_appends_many_null_columns` and `test_wide_nulls_take_bounded_memory`, and `RowSourceTest`.

**Cost.** A frame that grows beyond 12 MiB is staged in a transaction.
