# fsck failed, or fell behind, beside an expiry

**Found by** an independent test of the operator's tools. The second symptom was its lead.

**Symptoms.** On an intact store, `fsck` exited with 1: "The leader of shard 0 changed during the read". With slow block reads it could also run for as long as a table kept replacing its blocks.

**Causes.** When index files are reclaimed, `fsck` continues in a newer snapshot. It took that from its replica with the call that a new leader uses, which fails the replica's other reads. And each newer
snapshot had new blocks at the end of the table that it was scanning.

**Fix.** `fsck` copies the replica's index. It skips objects that were written after it began the shard, and leaves a table at the first page that ends in such a block.
It pins nothing, so it must read a segment or an index page before that is deleted. With checkpoints and sweeps every 100 ms, it ended at a latency of 200 ms, and never at 300 ms: its walk of the log
kept falling behind the trim position. One read of a shard's state now fails after 30 minutes, with an error that names the settings. With the default intervals, it succeeds at a latency of 1 s (`SlowFsckTest`).

**Tests.** `FsckTest.scanChangesItsSnapshotWhileMissingObjectIsLookedUp` and `slowCheckEndsWhileVersionsExpire`. Each fails without its fix.

**Cost.** A log that takes over 30 minutes to walk cannot be checked.
