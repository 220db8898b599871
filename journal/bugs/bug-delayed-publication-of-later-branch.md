# A delayed publication published a later branch of that name

**Found by** an independent test of branches, with a paused follower.

**Symptom.** A request timed out. The user published again, dropped the branch, and used its name for an experiment. The first request then published that experiment.

**Cause.** `publish_branch` named its branch only by name.

**Fix.** R19 now covers it. The libraries read the branch once, and send `observed_version`. A name's versions never repeat, so the leader can tell a later branch.
A request with neither that nor `branch_version` is refused if a dropped branch has had the name. Requiring the field always was simpler, but would also break the programs that never reuse a name.

**Tests.** `delayedPublicationSparesLaterBranch` and `publicationWithoutObservedVersionIsRefusedForReusedName` in `BranchOutcomeTest`, a rule mutation, and `test_publication_and_hold_deletion_name_what_they_saw`.

**Cost.** One read for each publication. HTTP callers and clients of 0.5.0 must name a version to publish under a reused name.
