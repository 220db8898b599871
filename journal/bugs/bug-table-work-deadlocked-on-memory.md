# Table work waited for memory that it held

**Found by** independent tests of tables, of client histories and of tenants.

**Symptom.** Four Python deletes, one large upsert, 64 queries or an automatic compaction failed after their timeout. Their database refused even reads for a minute.

**Cause.** A task reserved its database's share of the pool. Its own reads were then shed, and its client re-sent them for 60 s.

**Fix.** See [the memory of table work](../task-memory.md).

**Test.** `TaskQueueTest`, `TablePlanningTest`, and `python/tests/test_node_memory.py`.

**Cost.** On a small heap, a database's plans run one or two at a time, and a compaction takes more and smaller steps.
