# A shard without a checkpoint stopped the trimming of its last leader

**Found by** the design of [erasure](../erasure.md). **It is partly fixed.**

**Symptom.** A node released a shard whose successor never wrote a checkpoint, as with a damaged index. The node then deleted no segment for as long as it ran.

**Cause.** The trim position cannot pass that shard's last sections (S5).

**Fix.** Five minutes after such a release, the node moves its other shards to a new stream, as it does when a zone fails. The old stream then stops growing.

**What is left.** A node that still leads the shard keeps all segments. A new stream would not help, because the shard's next decision stops its trimming too. Deleting the segments in between needs
a record of those ranges, which readers of 0.3.0 would take for losses. That was not attempted, and `StalledShardTest.leaderCommitsWhileOneOfItsShardsCannotCheckpointAndTrimsAfterwards` checks that the trimming resumes.

**Test.** `StalledShardTest.shardWithoutLeaderDoesNotStopTheTrimmingOfItsLastLeader`, which fails without the fix.

**Cost.** Each shard of that node starts a new epoch once. In two runs on real processes at 16 commits/s, no commit failed, and the slowest took 0.3 and 0.4 s.
A `--checkpoint-interval` of about a minute or more can cause the same move after an ordinary handover.
