# A deposed leader served versions that its successor had removed

**Found by** an independent test of the core.

**Symptom.** A leader was paused, and its successor acknowledged a drop and an expiry. When it resumed, it returned the removed blocks.

**Cause.** A read of a given version needs no proof of leadership, although a version can cease to exist.

**Attempt.** Requiring the proof for every such read fixes it, and adds a store round trip to each, even for a cached block. `SizeAndAgeTest` then counted three round trips instead of two. A standby's answers would need the same.

**Second attempt.** A leader confirmed every read for 5 s after a pause. That missed a leader that was replaced without a pause.

**Fix.** The new rule R34: a proof of leadership is a lease of 2 s for such reads, and a successor delays its removals for that long. The argument: a proof that succeeds began before the
stream's end was published, and the successor starts its wait after that. A release spares the successor its wait only if the releasing leader has finished its own, which covers all earlier ones.
A lease ends by the monotonic clock or the time of day, whichever has advanced more. No commit depends on it.

A standby that had missed an update had the same bug, under a healthy leader. Walking the log for each of its reads failed `StandbyTest.readsDoNotWaitTwiceForPausedLeader` (408 ms, limit 400).
So a walk gives it a lease of 250 ms, and the response to a removal waits for that long. A lookup or a read on the leader can report the removal up to 250 ms before a standby stops.
Nodes of 0.3.0 neither wait nor keep leases.

**Tests.** `ReadAfterLeaderFailureTest`, `ReadLeaseTest` with two rule mutations, and `StandbyLeaseTest`.

**Cost.** The first read after 2 s without a proof waits for one store read, and steady reads cause one a second for each shard. A leader that cannot read the store serves no version after 2 s.
Each removal takes 250 ms longer, and up to 2 s after a failover. Each release has one more decision. Throughput was not measured.
