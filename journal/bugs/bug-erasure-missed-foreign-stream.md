# An erasure was complete while a discarded copy's segments held the block

**Found by** a fifth independent test of the operator's tools.

**Symptom.** A zonal cluster was rolled back to a copy of its main store, or a copy ran with the same `--log-store`. The same job then ran again, and its database was erased. All three zones still held the block.

**Cause.** A listing ignored the zones' keys of every stream that the main store lacks.

**Fix.** While a zone in `--log-store` lists a segment of such a stream, no wait for segments ends, and the node logs the prefix. The operator deletes it, because a running copy may still need it (R18).
Refusing to start was rejected: a rehearsal on a copy would then keep the original's nodes from restarting.

**Test.** `ZonalLogTest.erasureWaitsForSegmentOfStreamThatTheMainStoreLacks` failed without the fix.

**Review.** An independent review found that a leader without `--log-store` ignores such segments. That stays, because a former zone may belong to another cluster, whose segments would stop every erasure.
`ForeignStreamTest.nodeWithoutLogStoresWaits` is expected to fail. The review also found that [a long wait never ended](bug-long-erasure-wait-never-ended.md).

**Cost.** No request. Erasures also wait while a copy runs in the same zones, and for one more pass if a stream begins during a listing. `fsck` does not name these keys.
