# A zonal failover never completed after a slow listing

**Found by** an independent review of the fix for [a failover that waited for its listing](bug-failover-waited-for-listing.md).

**Symptom.** A leader died with its last segment in one zone, and a listing of the log took over 20 s. Every takeover failed, without end.

**Cause.** The copy of that segment to the main store (S9) follows the listing, but used the store client that closes 20 s after the first seal.

**Fix.** That timeout only keeps a late seal from stopping a writer that nobody suspects any more. Two seals in one slot have already stopped it, so the copy and all later seals use the attempt's own client.
The later seals matter because a writer has up to 64 segments in flight, and one batch seals 32 slots.

**Test.** Both cases of `SingleCopyReadTest.failoverIncludesSingleCopyIfItsListingOutlastsOneAttempt` failed without the fix.

**Cost.** No further request, except one read of the list of zones if a second batch follows such a segment.
