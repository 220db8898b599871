# A restored cluster still accepted the old cluster's zones

**Found by** a second independent test of the operator's tools.

**Symptom.** An erasure was reported complete while the old cluster's segments held the block.

**Cause.** [The guard](bug-store-copy-deletes-zonal-log.md) applied only to a store without any stream record, and a restore writes one.

**Fix.** Only the record of a zonal stream counts.

**Test.** `LogStoreCheckTest.refusesZoneWithSegmentsOfAnotherCluster` now has a restore's record, and failed without the fix.

**Cost.** None.
