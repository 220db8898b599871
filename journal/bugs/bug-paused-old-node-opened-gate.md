# A paused node of 0.3.0 applied a restored key again

**Found by** an independent review of [the upgrade gate](bug-old-leader-missed-restored-key.md), on real processes.

**Symptom.** A restore with hashed keys succeeded while the last node of 0.3.0 was paused for 10 s. That node continued, got the shard, and committed one of those jobs again.

**Cause.** The gate took an expired record for an exit.

**Fix.** It needs evidence: the node has announced its exit, it has refused a connection, or an upgraded node has its address (`KnownNodes.mayHaveLegacyNode`). S14 keeps its earlier rule.

A second review started the upgraded node during the pause, so that it knew only the record. Such a node now counts too, until it refuses a probe (`nodeThatFindsOnlyTheRecordWaitsUnlessItIsRefused` failed without that).
That review also found the gate closed after a later exit, so each listing of the records now repeats the probe (`restoreRunsAfterAnExitThatFollowsTheExpiry` failed without that).

**Still open.** That knowledge is in memory, so a leader that starts after the record has expired lacks it. A durable mark would need an operator's command to clear it for a host that never returns.

**Test.** `PausedLegacyNodeTest.restoreWaitsAfterTheRecordHasExpired` failed without the fix. `restoreWaitsOnALeaderThatStartedDuringThePause` is expected to fail.

**Cost.** If a node of 0.3.0 vanishes with its host, such a restore waits until the other nodes are restarted. So it can if their locale translates "Connection refused". Each of them probes its address until then, at most every 10 s.
