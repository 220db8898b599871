# A leader without its store was never evicted

Found by an independent test that records histories, and one of the core.

## Symptom

With one slow second in ten, a leader kept its shards through an outage of 70 s. A node that could not reach two zones kept them too, and reported ready.

## Cause

Each slow write of the evicting node deferred the eviction by 15 s. The node without zones stopped its stream, after which it had no stalled write to report.

## Fix

The evicting node adds up the time in which its own checks succeed, and evicts after 5 s. That failed `StoreBrownoutTest`, which requires a longer wait after errors of the whole store, so the limit is 10 s then. A takeover of a node's own shard that has not succeeded in 3 s counts as a stalled log, unless an object is damaged.

`busyNodeWithoutItsLogIsEvictedAlthoughAnotherIsBusyToo` has its limit of 6 s again. Halving the stall limit under pressure for it was unnecessary, and evicted a starved node in `StabilityTest`, so that was undone.

## Test

`FailureDetectionTest.leaderWithoutStoreIsEvictedAlthoughStoreHasSlowPeriods` and `ZoneIsolationTest`. Both fail without the fix.

## Cost

A node that recovers from a common outage over 10 s after its peers is evicted.
