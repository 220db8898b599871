# fsck failed, or fell behind, beside an expiry

**Found by** an independent test of the operator's tools. The second symptom was its lead.

**Symptoms.** On an intact store, `fsck` exited with 1: "The leader of shard 0 changed during the read". With slow block reads it could also run for as long as a table kept replacing its blocks.

**Causes.** When index files are reclaimed, `fsck` continues in a newer snapshot. It took that from its replica with the call that a new leader uses, which fails the replica's other reads. And each newer
snapshot had new blocks at the end of the table that it was scanning.

**Fix.** `fsck` copies the replica's index. It skips objects that were written after it began the shard, and leaves a table at the first page that ends in such a block.
It still needs to read an index page before that file is deleted: with a latency of 500 ms, and checkpoints and sweeps every 100 ms, it did not end.

**Tests.** `FsckTest.scanChangesItsSnapshotWhileMissingObjectIsLookedUp` and `slowCheckEndsWhileVersionsExpire`. Each fails without its fix.

**Cost.** None.
