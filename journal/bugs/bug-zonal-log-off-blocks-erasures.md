# No erasure completed after the zonal log was turned off

**Found by** a second independent test of the operator's tools. [An earlier fix](bug-store-copy-deletes-zonal-log.md) had caused it.

**Symptom.** After a rolling restart without `--log-store`, the first node's segments stayed in the zones.

**Cause.** A node without those zones deleted a stream only if it had met the writer, and no remaining process had.

**Fix.** A node with zones records its clean stop in the main store. With the same URI and [fingerprint](bug-copy-with-equal-uri.md), that permits the deletion (R18). A disk image can have that record too,
but the writer had then handed over its shards, so the original needs the stream only until its next checkpoints. Dropping the condition altogether would let every such image delete a log that is in use.

**Test.** `ZoneOwnershipTest.nodeWithoutZonesDeletesStreamOfStoppedNode`, which failed without the fix.

**Cost.** One object of one byte for each stop. If the nodes are killed instead, the old segments can still need `--adopt-zonal-log`.
