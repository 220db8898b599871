# A node passed its own HISTORY_LOST to new clients

**Found by** an independent test of client histories.

**Symptom.** After a store had lost a shard's last segments, the first upsert of each new Python client failed with `HISTORY_LOST`, until the node was restarted.

**Cause.** The node planned through one long-lived client, which had witnessed a lost position. Automatic compaction had such a client too.

**Fix.** Each task has its own client. The reads of a plan carry the positions of its caller.

**Test.** `TablePlanningTest.lostPositionFailsOnlyTheCallerThatWitnessedIt`.
