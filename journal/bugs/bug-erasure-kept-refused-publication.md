# The entries of a refused publication outlasted a complete erasure

**Found by** an independent test of branches.

**Symptom.** A publication was refused in its second step. After the branch's drop and a complete erasure, the parent's index still had the bounds of the branch's blocks.

**Cause.** The first step writes block entries under the parent's name. Only the parent's next commit undid them, and that queued no purge. A release keeps uncommitted entries.
Any refused commit in steps did the same, such as a compaction that had copied a row which was deleted meanwhile.

**Fix.** The drop queues a release of the parent. A release undoes an unfinished commit that has had no step for 5 s, and repeats its scan while one from before the removal remains (R16).
Undoing at once would let the frequent expiries of a policy starve a large commit. Undoing is always safe: a commit that is still alive starts again.

**Tests.** `BranchErasureTest.dropRemovesTheEntriesOfARefusedPublication`, `ConcurrentErasureTest.expiryRemovesTheEntriesOfARefusedRewrite` with a mutation of R16, and the model test.
