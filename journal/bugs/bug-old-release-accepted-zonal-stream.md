# Release 0.2.0 accepted a store with a zonal log

**Found by** an independent test of the operator's tools.

**Symptom.** A node of 0.2.0 took over the shards of a store that 0.3.0 had written with a zonal log, and its `fsck` passed.

**Cause.** Only the record of a stream with overflow keys had the object type that 0.2.0 refuses. A zonal stream's record kept the old type.

**Fix.** Every record that a node writes has the new type. Release 0.3.0 reads both types for any stream. The open records that 0.3.0 left keep their type until this release ends their streams.

**Test.** `ZonalLogTest.recordsHaveTheTypeThatOldReleaseRefuses`.

**Cost.** None.
