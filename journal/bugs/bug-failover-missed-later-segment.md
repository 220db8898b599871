# A failover did not stop for a loss that a later segment proved

**Found by** a developer, as what [an earlier fix](bug-evidence-beyond-the-end-deleted.md) left open.

**Symptom.** The store lost 40 consecutive segments that the stream record did not cover yet, and kept the next two. A failover ended the stream at the gap, and gave acknowledged versions to other commits.

**Cause.** A walk [replaced a long, slow or failed listing](bug-failover-waited-for-listing.md) by 24 reads, and those two slots lay between them.

**Fix.** Every gap and seal counts only after a complete listing again (S15), and the samples are gone. The 20 s timeout of a seal no longer covers the listing or the swap of the end.
Otherwise a longer listing could never finish. That swap is harmless when late, because its slot is already sealed.
A review showed that the timeout still covers the copy of a segment that only one zone holds, so such a failover needs a listing within 20 s. That is open, with an expected failure in `SingleCopyReadTest`.

No bounded set of reads is exact. While its record is stalled, a writer can reach any slot, and the store can lose all segments but the last. Bounding the writer instead would let one stalled key stop all commits of a node.

**Tests.** `LostSegmentTest.standbyFindsIsolatedSegmentsInLongStream` was the expected failure. Also `failedListingHidesNoLoss` and `failoverCompletesIfItsListingOutlastsOneAttempt`.
`ListingDelayTest` checks that a failover waits for the listing, and then completes.
`readerOfLongStreamFindsLaterLoss` now also deletes late copies of its lost segment: with the changed request sequence, one arrived after the deletion, so nothing was lost.

**Cost.** A failover or a read without a leader takes one sequential request for each 1,000 keys of the stream, and fails while listings fail. A candidate that is not a current standby lists twice.
[Performance](../../docs/performance.md) has the measured stalls.

In a healthy cluster, the listing does not grow with the age of a stream. From the code, with the default intervals: a shard that retains about 1,000 slots checkpoints within 5 s, the next round of trimming follows within 5 s,
and deletion lags one more round. Each write permits one deletion, so deletion keeps up. A busy stream therefore holds about 15 s of segments, plus the duration of a checkpoint, in up to five keys each.
It has no bound while a shard of that stream cannot write its checkpoint or revision record, or deletions fail. An independent test had measured 6.5 s for 60,000 undeleted keys.
