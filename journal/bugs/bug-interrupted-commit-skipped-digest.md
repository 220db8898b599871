# A commit skipped the check of its staged blocks after an interrupted one

**Found by** an independent test of the core, from the code. It was reproduced on one shard in virtual time.

**Symptom.** A large commit of a transaction lost its leader after it had verified the journal. Another commit of that transaction, with equal counts and removals but the digest of other blocks, then published the journal's blocks.
The ledger recorded the digest that it had named.

**Cause.** The second commit continued the first one's steps, because the fingerprint omits the digest, and only the step that finished the journal compared it.

**Fix.** Every later step compares it too. Adding it to the fingerprint would have restarted the interrupted commits of an earlier release.

**Test.** `LargeCommitTest.stagedDigestIsCheckedAfterAnEarlierCommitHasVerifiedTheJournal` failed before.

**Cost.** One comparison of 16 bytes for each table in each step.
