# A large commit skipped the schema check of earlier steps

**Found by** an independent test of the core, as a lead. It was reproduced in virtual time.

**Symptom.** A commit without a format check was interrupted by a failover. The next commit of that transaction had one, continued the steps, and accepted a raw batch.

**Cause.** The fingerprint of the steps omitted the format check.

**Fix.** It includes it, so such a commit starts again.

**Test.** `LargeCommitTest.formatCheckCoversTheStepsOfAnEarlierCommit` failed before.

**Cost.** A typed commit that an upgrade interrupts repeats its steps.
