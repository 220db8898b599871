# A resumed node of 0.3.0 needed 21 s for a takeover

**Found by** an independent test of the core. **It is open.**

**Symptom.** A standby of 0.3.0 was paused until its record expired. Its upgraded leader committed and was killed. The resumed standby's first takeover timed out, and its second succeeded. Nothing was lost.

**Cause.** From the code: an expired node no longer counts as a member, so the leader [publishes its durable slot](bug-old-node-could-not-end-new-stream.md) again, and the old node keeps a stale token.

**Why it stays.** A paused node cannot be told from one that was killed for its upgrade. Counting it for longer would suspend S14 for as long, and so trade the detection of lost segments for this delay. That was not built.

**Test.** `KnownNodesTest.pausedNodeOfEarlierReleaseCountsAfterItsRecordExpires` is expected to fail.
