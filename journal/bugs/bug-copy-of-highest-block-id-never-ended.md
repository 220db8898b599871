# A copy of the highest block id never ended

**Found by** the request fuzzer of an independent test of tenants.

**Symptom.** `copy_rows` of the block 2^63 - 1 kept a core and its memory until a restart.

**Cause.** `Snapshot.findBlocks` marked its end with that id, and found it again. Nothing in the loop checked the deadline.

**Fix.** It continues above the last id. A task's client is also closed at the deadline, which ends any such loop.

**Test.** `TablePlanningTest.copyOfTheHighestBlockIdIsInvalid` and `hangingReadEndsAtTheTimeoutOfItsPlan`.
