# Python's joins, IN lists and large upserts failed with "No read has ... bytes"

**Found by** independent tests of tables and of tenants.

**Symptom.** A join or an `IN` list of 1,400 keys failed, and so did an upsert with more than 8 MiB of keys.

**Cause.** A node refused each read that was too large to parse on a network thread, although filters and plans have larger limits.

**Fix.** It parses such a read on a worker thread, like a large commit, and reserves its objects until the response. Filters report their work to the task's meter. The scan before parsing has a limit on the depth.

**Test.** `RpcTest.carriesReadsWithManyFieldsOrBytes` and `rejectsDeeplyNestedMessages`, and `python/tests/test_limits.py`.
