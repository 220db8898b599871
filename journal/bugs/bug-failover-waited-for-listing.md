# A failover waited for a listing of the whole log

Found by an independent test of the log, before release 0.4.0. **The fix was [undone](bug-failover-missed-later-segment.md), because it could lose commits.**

## Symptom

With 60,000 undeleted keys, a failover took 6.5 s. If the listing failed or took over 20 s, no failover and no read without a leader succeeded. Release 0.3.0 took 0.3 to 0.5 s.

## Cause

S15 made every walk wait for all pages of a listing.

## Fix

The stream record already covers all but the last 100 ms. Where the writer maintains it, a listing is abandoned at its second page, after 2 s or when it fails, and 24 slots after the gap are read instead. The first attempt missed failures within those 2 s, as a review showed.
They reveal any run of up to 16 lost slots before an intact one that declares them, and a longer run if as many intact slots follow.

A limit on how far a writer may run ahead of its record would make that exact. It was rejected, because it needs hundreds of reads, and one slow key would then stall every commit.

Streams of 0.3.0 and its peers have no such record, and a zonal stream needs the listing to find single copies. Both still wait for it.

## Test

`ListingDelayTest` now checks the wait. The undone fix completed a failover past 30,000 keys within 1.4 s, at 50 ms a request, which [listing only the tail](../tail-listing.md) meets again.

## Cost

24 more reads, in one round trip.
