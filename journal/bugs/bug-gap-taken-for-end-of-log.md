# A lost segment was taken for the end of the log

**Found by** an independent test of the log, on release 0.3.0. The manual had admitted the second and fourth case, and understated the second.

| The store lost | Acknowledged commits that vanished | Cause |
|---|---|---|
| One segment, while a standby's reads were slow | 5 | The standby published the first sealed slot as the end before its reads of later slots returned |
| Twelve consecutive segments | 20 | For 4 s after its last update, a standby sealed 12 slots and listed nothing. A reader did the same for 1 s |
| One slow segment that ten others had overtaken | 11 | All later segments were sent before it was confirmed, so none declared it durable |
| The last segment, of any age | 1 | Nothing declared it durable |

Their versions went to other commits, and `fsck` passed.

## Fix

**S14 creates the missing evidence.** The writer swaps its durable slot into the stream record: at once after a confirmation, and then at most every 100 ms.
Readers already read the record after their gap, and a candidate's swap of the end fails unless it has read the current record. So no walk can stop below that slot, and
reading the lost slot fails with its key. The value is always true, because a confirmed slot cannot be sealed.

The suggested fix was to declare the last slots when the pipeline drains. An empty segment would do that, but whatever deletes the newest keys under `log/`,
such as a lifecycle rule, would delete it too. The record also survives the zones of a zonal stream.

**S15 uses all other evidence**, for when the record is behind, or was written by 0.3.0. Every walk lists the stream beside its probes or seals, and reads the last
listed segment, whose declaration is the highest. The clock now only chooses batch sizes. A reader need not finish the listing if a segment fills its gap meanwhile,
because a writer does not write a confirmed slot again. That spares readers the many pages of a busy stream. A segment that refuses a seal and is absent from the next read counts as present.

Waiting for every visit of a batch, as was suggested, adds nothing to the listing, and would make a takeover wait for the slowest of 36 keys. Nor can `fsck` report every segment
beyond a gap: a crash with several writes in flight leaves those.

Listings of a walk no longer queue behind background requests, and a stalled one is repeated. One that hung had stalled all readers of its stream.

## The window that remains

Suppose that the writer confirms slot 7, acknowledges it and stops, before it has written anything else, and the store then loses slot 7. The store now holds exactly
what it would hold had the writer stopped just before that write. A successor must continue in the second case, so it cannot refuse the first. Waiting for the record before each reply would
close the window for this one loss, and double the latency of every commit. The window lasts from the reply until the record's swap lands: one write after a pause,
and under load the rest of the 100 ms or of the running swap, and then one write. With writes of 40 ms, it was closed after 140 ms in each of the ten rounds of `LostSegmentTest.recordCoversEachAcknowledgedSlotSoon`.

The log of release 0.1.0 has no declarations, so a gap in a store that has not been migrated yet still ends it.

## Tests

The seven tests of losses and listings in `LostSegmentTest` fail without the fix. S14 and S15 have rule mutations, and the Spin model `lost-segments.pml`, which also shows that refusing every segment
beyond a gap would report losses that never happened.

`RoutingTest.blockReadPostponesLogReplayOnlyWhileTheLeaderAnswersProbes` began to fail because the random node ids changed. It assumed that its second node was a standby, and failed for 5 of 30 seeds before this
change. It now looks the standby up, and keeps its limit.

Ten swaps a second slowed an overloaded node: `OverloadTest.drainsBacklogAtNearlyFullCapacity` failed for 9 of 12 seeds, and for none without them. A writer with segments in flight now swaps once a second
while it is short of CPU time, which widens the window to that second. Doing the same for slow writes failed one of the 24 seeds of the saturated link, and was undone. So was leaving the swaps out of
the latency statistics, which did not help the backlog. On that link, the swaps lowered the mean throughput of 24 seeds by about 8%, measured before the client's window was fixed.

## Cost

- Up to 10 more writes a second for each node, and one more for each commit of a nearly idle node.
- A standby's takeover waits for a listing, with a request for each 1,000 retained keys. Not measured on real stores.
- Each read without a leader starts a listing. While the store fails all listings, such reads and failovers fail.
- `StreamFooter` has a new field, which 0.3.0 ignores.
