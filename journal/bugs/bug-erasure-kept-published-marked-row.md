# A complete erasure kept a marked row that only a dropped branch had shown

**Found by** an independent test of branches.

**Symptom.** After an import and an upsert on a branch, its publication and its drop, `erasure --wait` succeeded, and the replaced value was still in a pack.

**Cause.** The drop queued no scan of the parent. A scan would also have taken the published block for a compaction's copy, whose source answers for its marks.

**Fix.** The drop of a branch that has committed anything queues a release of the parent. The branch's entry keeps the versions that published it until the drop is erased, and the scan grants their blocks no exemption.
The erasure of the branch's own name waits for the parent's too. R94 now says so: a value that no retained version shows belongs to the drop, whichever name holds it.

**Tests.** `BranchErasureTest`, two mutations of R94, and the model test.

**Cost.** Each such drop costs the parent one release and one purge, like an expiry.
