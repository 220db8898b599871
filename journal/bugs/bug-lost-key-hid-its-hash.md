# After two restores, a key's two entries hid each other

**Found by** an independent test of the operator's tools.

**Symptom.** Two backups of a reused name were restored under that name in turn. A key that the second one held applied again. In the other order, a delayed commit passed a `resolve` that had reported it as cancelled.

**Cause.** A key can have a plain entry and an imported hash. One of them was chosen before the test of whether a restore had lost its commit.

**Fix.** That test turns each entry into a fence on its own. A commit of either entry counts, and otherwise the later fence.

**Tests.** `RestoredOutcomeTest.lostCommitOfKeyDoesNotHideItsHashInALaterBackup` and `lostHashOfKeyDoesNotHideALaterFence` failed without the fix.

**Cost.** One more index lookup for a key whose commit a restore has lost.
