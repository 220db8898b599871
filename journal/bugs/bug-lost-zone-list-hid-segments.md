# A lost list of zones hid a stream's segments from erasures

**Found by** an independent test of the core, as a lead from the code.

**Symptom.** After `log/<stream id>/zones` was lost, an erasure was reported complete while that stream's segments remained in the zones.

**Cause.** That object was the only key by which the collector found a zonal stream.

**Fix.** The collector and `fsck` also list the stream records. If a zonal stream has had segments, is not trimmed to its end, and has no readable list of zones, erasures stay pending and `fsck` names the key.
A damaged list of a deleted stream no longer fails a pass. The record of a stream that 0.3.0 wrote does not show whether it had segments, so such a stream is still missed.

**Test.** `ZonalLogTest.erasureWaitsForStreamWhoseListOfZonesIsLost`, which fails without the fix.

**Cost.** One more listing for each pass of the collector.
