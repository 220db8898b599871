# A database cancelled the request id of a job that it had published

**Found by** an independent test of branches.

**Symptom.** A lookup of a published key named the request that had committed the job. A `resolve` of that id said "cancelled". A branch did the same for an inherited key.

**Cause.** Publications and forks carry keys, but the ledger entry stays under the name where the request ran.

**Fix.** Ledger keys start with the id, so one scan finds its entries in the parent and in all branches, also dropped ones. A branch's entry now names its key. If this database has that key's commit, the lookup reports it.
Otherwise a `resolve` is uncertain and names the other database (R8). Copying the entries with each publication was rejected: an abandoned one would have to remove them, and publications of 0.5.0 would lack them.

**Tests.** `idOfPublishedJobResolvesToItsCommit` and `idThatTookEffectInRelatedDatabaseIsNotCancelled` in `BranchOutcomeTest`, and a rule mutation.

**Cost.** A lookup of an unknown id makes one more index seek, and two if the database has had a branch.
