# A takeover of a damaged shard stopped the trimming of a healthy stream

**Found by** an independent test of the core, as a lead from reading.

**Symptom.** A node tried to take over a shard whose index files were lost. It then deleted no segment of its own stream any more.

**Cause,** as suggested. The candidate named its epoch in the root, failed to read the shard clock, and logged a release. Only a checkpoint of that shard can cover the release (S5).

**Fix.** A candidate reads the clock before it swaps the root. After a failure of the old leader, that read starts beside the seals.

**Test.** `StalledShardTest.takeoversOfDamagedShardDoNotStopTheTrimmingOfTheCandidate`, which fails without the fix.

**Cost.** After a handover with a cold cache, the other index pages start to load up to two store reads later. Not measured. The stream of the shard's last leader [stays pinned](../erasure.md#a-shard-that-cannot-checkpoint).
