# An erasure ignored the zonal segments of a disk image

**Found by** a review of the deleted tests, before the release. `ZonalLogTest.erasureWaitsForSegmentOfStreamThatTheMainStoreLacks` had replacements only for an upgrade and for an adoption.

**Symptom.** A node on an exact image of the store, with the original's URI and zones but on another host, committed blocks and was killed. The original then
reported the erasure of that database as complete, while the zones held those blocks.

**Cause.** The [store's identity](../store-identity.md) assumed that no copy can write to the zones, so it dropped the search for unknown streams. But such an image has the cluster id and the adoption id, and passes for the zones' owner.

**Fix.** `UnknownStreams` makes erasures wait again while a zone has such a segment (R16). An adoption registers the stream, and nodes then delete it. Deleting it
without an adoption would be unsafe, because the image would do the same to the original's streams.

**Tests.** `LeftoverSweepTest.erasureCoversZonalSegmentsOfDiskImageOnAnotherHost`, which fails without the fix, and a rule mutation.

**Cost.** About 50 lines, and no store request: the collector already lists these keys.
