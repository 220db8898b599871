# A restored zone and a zone that missed the writes outvoted the third

**Found by** an independent test of the log. The manual had warned of it.

**Symptom.** Zones 0 and 1 confirmed five commits while zone 2 refused writes. The node was killed, and zone 0 was restored from an earlier backup, with its marker.
The next leader sealed zones 0 and 2, and gave the five versions to other commits.

**Cause.** Two seals ended the stream, whatever the third zone held.

**Fix.** The [durable slot in the stream record](bug-gap-taken-for-end-of-log.md) covers all but the last moments. For those, S15 lists all three zones. A candidate copies a segment that any of them
lists to the main store and includes it, as it does after a tie. Including a segment that was never acknowledged is safe: its writer reports it as uncertain, and only the published end counts (S9).
A node that reads cannot tell such a copy from a write in progress, so it waits 300 ms for a second copy, and then seals the stream.

Two cases remain, both only if the writer also stopped before its record covered the slot. A zone that answers 750 ms after the two others is left out, because a takeover must survive a zone that is down.
A read-only reader stops at a single copy until a node has taken over: a crash during a write leaves the same state, and `fsck` and backups must work after that.

**Tests.** `ZonalLogTest.takeoverKeepsSegmentThatRestoredZoneHasLost` and `readerKeepsSegmentThatRestoredZoneHasLost`. The rule mutations of S15 undo each half of the fix. `zonal-stream.pml` has the new step.
`oneCopyIsNeitherAcknowledgedNorRead` now uses a read-only reader, and `candidateAdoptsEarlierPublishedEnd` hides the zone with the copy from listings too.
It runs with its original waits of 1 s, and again with waits that outlast the listings. `ZoneListingFailureTest.failoverTakesAtMostTwoSecondsWhileOneZoneHangs` bounds the cost. The goal remains 1 s.

**Cost.** With one zone hanging, each walk of an open stream takes 750 ms longer, and a takeover makes up to two. A node that reads stops a writer whose two other zones are both slower than 300 ms.
