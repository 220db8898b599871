# The listing of the log had no bound

Found by a review of the [holders outside the memory pool](bug-unbounded-memory.md#holders). No crash was reproduced on real processes.

## Symptom

A [stalled shard](bug-stalled-shard-blocks-erasures.md) keeps its leader from deleting segments. Every node lists all of `log/` after a takeover and while an erasure waits, and kept each key in memory.
So the memory of all nodes grew with the duration of the stall, and a restart needed as much again.

## Cause

`SlotListing` collected all pages, and then all keys. A zone's listing also continued after its timeout, and the first trimming of a zonal stream after a stall built all its keys at once.

## Fix

A node keeps the keys of only the lowest slots of each stream: one slot for each 8 KiB of its heap, and at least 4,096. Those become garbage first, and a later pass finds the rest. The last segment is still exact.
An omitted slot counts as unread, so no erasure completes early. Trimming handles at most 65,536 slots in a round. `fsck` still keeps all keys.

## Test

`LongLogListingTest` checks the bound, and `LongStallTest.erasureWaitsForTheOmittedSegmentsAndEndsAfterTheStall` the erasure. Both were written with the fix.
With the bound removed later, the first failed: the listing kept 20,000 keys, where it allows 4,096.
The latter was later seen failing twice: without the bound, and with omitted slots that count as read.

## Cost

Once a stall has retained more slots than that, no later erasure completes until the shard is repaired. `LongStallTest` checks that it waits, and then ends.
Redacting them needs a record of the finished slots that does not grow, which was not attempted. The bound is for each stream, not for their number.
