# A stopping node took a dead peer for its successor

**Found by** an independent review of [the fix for unfinished stops](bug-stop-before-checkpoints-looked-clean.md).

**Symptom.** A leader was killed, and the other two nodes got SIGTERM before a takeover. Both exited as after a clean stop. Without the zones, the shard was lost.

**Cause.** A node skipped its check of the zones if its view showed any active member. The view lags, so that could be the killed one.

**Fix.** After it has left, a node with log stores asks up to 16 peers to write their records (`SuccessorCheck`). One that has left refuses, so the last to leave gets no confirmation, and checks the zones.
A peer of release 0.3.0 counts if it answers.

**Test.** `CleanStopTest.stopBeforeTakeoverReportsTheLogOfAKilledNode`, of which two cases failed without the fix. On real processes, both nodes then exited with 1 and the warning.

**Cost.** A stop takes up to 2 s longer. If no peer can write in that time, the node exits with 1 although the cluster continues. Not measured.
