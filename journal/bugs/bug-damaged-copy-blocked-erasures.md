# One damaged copy of a retained segment stopped every erasure

**Found by** a review of [redaction](bug-stalled-shard-blocks-erasures.md). **It stays open if no copy is intact, and for the shards in that segment.**

**Symptom.** While one shard wrote no checkpoint and one key of its segments had a damaged footer, no erasure in the cluster completed.

**Cause.** Each key was judged by its own footer, so an unreadable one could hold any shard.

**Fix.** The copies of a slot were written with equal bytes, and a redacted section keeps its shard. So any intact copy names the shards that a damaged one can hold. The damaged copy is not changed.

An independent review then showed that 32 failing keys ended all workers of a pass, so the keys after them were never read. A pass now visits every key, and reports its first error at the end
(`RedactionTest.manyDamagedSegmentsDoNotKeepOthersFromRedaction`, which failed without that).

**What stays.** Without an intact footer, a segment with the erased bytes cannot be told from one without them. Completing would be false in the first case. Deleting it could destroy the only copy of the stalled shard's blocks,
which their own checksums still let a leader read. Replacing a damaged copy with a redacted intact one would free the shards in that segment, and was not built: its blocks may be the only intact ones.

**Tests.** `StalledShardTest.erasureEndsWhileAnotherShardRetainsADamagedSegment` and `RedactionTest.damagedCopyDoesNotDelayTheErasureOfAShardThatAnIntactCopyLacks` failed without the fix. `damagedCopyDelaysTheErasureOfAShardThatARedactedCopyNames`
checks that no erasure completes early. `StalledShardTest.erasureWaitsForASegmentWithoutIntactCopyAndEndsOnceOneIsRestored` checks that wait.

**Cost.** For each damaged key, reads of the slot's other keys until one is intact.
