# A database cancelled the request id of a job that it had published

**Found by** an independent test of branches.

**Symptom.** A lookup of a published key named the request that had committed the job. A `resolve` of that id said "cancelled". A branch did the same for an inherited key.

**Cause.** Publications and forks carry keys, but the ledger entry stays under the name where the request ran.

**Fix.** Ledger keys start with the id, so one scan finds its entries in the parent and in all branches, also dropped ones. A branch's entry now names its key. If this database has that key's commit, the lookup reports it.
Otherwise a `resolve` is uncertain and names the other database (R8). Copying the entries with each publication was rejected: an abandoned one would have to remove them, and publications of 0.5.0 would lack them.

The same held for keys: a `resolve` in the parent cancelled a key that a branch had committed, and the publication then committed it. That `resolve` is now uncertain too (R97).
A library's own resolve after a failed run in the parent is exempt, so a rehearsal on a branch does not make every failure of that job uncertain.

**Tests.** `keyThatCanStillBePublishedIsNotCancelled`, `idOfPublishedJobResolvesToItsCommit` and `idThatTookEffectInRelatedDatabaseIsNotCancelled` in `BranchOutcomeTest`, and two rule mutations.

**Cost.** A lookup of an unknown id makes one more index seek, and two if the database has had a branch. A resolve of an uncommitted key reads it in each branch.
