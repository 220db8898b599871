# A keyed resume of a forgotten commit gave a plain error

**Found by** an independent test of the core, as a lead. It was reproduced in virtual time.

**Symptom.** A transaction committed without a key. After the ledger retention, a resume with a key threw `RejectedException`.

**Cause.** The client resolved the key after the failed step, and took "cancelled" as proof for the transaction too.

**Fix.** `LEDGER_EXPIRED` stays uncertain unless the resolve finds a commit.

**Test.** `TransactionIdentityTest.keyedResumeOfForgottenCommitIsUncertain` failed before.

**Cost.** None.
