# A segment that proved a loss was ignored, and then deleted

Found by a developer, from a lead of an independent review of the log.

## Symptom

The store lost 40 consecutive segments that the stream record did not cover yet, and kept the next two. The stream had over 1,000 keys. `fsck` passed. A failover ended the stream at the gap, and the collector deleted the two segments that declared the others durable.

## Cause

A walk [replaces a long listing](bug-failover-waited-for-listing.md) by 24 reads, and those two slots lay between them. `fsck` relied on the same walk.

## Fix

`fsck` and the collector list each stream anyway. They now read the last listed segment, and fail with the first missing key if it declares a slot durable that has no segment. The collector then keeps the whole stream. A review showed that the first attempt also kept it for a damaged segment after the end (`LostSegmentTest.damagedSegmentAfterTheEndIsDeleted`).

The failover itself still missed this case, until it [waited for the listing again](bug-failover-missed-later-segment.md). These ways to make it exact were rejected at first:

| Way | Why not |
|---|---|
| Wait for the listing | That was the first form of S15. No failover completed while listings failed or took over 20 s |
| List only the slots after the gap | Slot numbers are not padded, and directory buckets list only whole directories, in no order |
| Limit how far a writer may pass its record | One slow key would stall every commit of the node |

## Test

`LostSegmentTest.fsckFindsIsolatedSegmentsInLongStream` and `UndeclaredSegmentLossTest.segmentThatDisprovesThePublishedEndIsKeptAndReported` failed before the fix.

## Cost

Nine reads for each stream with a segment after its gap, in `fsck` and in each pass of the collector. None is on the path of a commit or a failover. A kept stream delays erasures until an operator deletes its segments after the missing key.
