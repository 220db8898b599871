# A commit under another request id escaped a resolve

**Found by** an independent test of the core, as a lead. It was reproduced in virtual time.

**Symptom.** A transaction began with a saved id. After `resolve` of that id said cancelled, `newCommit().requestId(other)` committed it.

**Cause.** The builder's id replaced the saved one without a check. Only keys were compared.

**Fix.** The client refuses another id, unless the run has had a final refusal. That uses up the saved id, and the open transaction then needs a new one.

**Test.** `TransactionIdentityTest.anotherRequestIdDoesNotEscapeAResolve` failed before.

**Cost.** A program that set two ids now gets an `IllegalArgumentException`.
