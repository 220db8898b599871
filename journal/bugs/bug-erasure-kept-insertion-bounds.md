# A deleted key stayed in the bounds of an insertion

**Found by** an independent test of branches.

**Symptom.** A key was upserted and deleted on a branch. After the publication, the drop, `expire --keep-versions 1` and a complete erasure, an index file of the parent still had it.

**Cause.** A publication records the united bounds of all the branch's upserts under its own version, and that entry lived as long as the version. One transaction that upserts and deletes a row does the same.

**Fix.** A release removes the bounds from the entry at the horizon, and from the entries that a dropped branch published, which needs no expiry. An entry without bounds conflicts with every insertion,
so no check of a conflict had to change. Deleting the entry would have needed that, on nodes of 0.5.0 too.

A branch with an earlier fork version needs those bounds for its own publication. Removing them would refuse it, for example after two branches have replaced different days. So they stay, and the erasure names that branch until it is dropped.

**Tests.** `BranchErasureTest`, a mutation each of R16 and R94, and the model test.

**Cost.** An upsert that read the version before such an entry conflicts and is repeated. A branch that is later forked from before it cannot publish upserts of that table.
