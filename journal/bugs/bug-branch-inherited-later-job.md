# A branch skipped a job that its parent ran after the fork

**Found by** an independent test of branches.

**Symptom.** A keyed delete matched no row in an idle parent. On the branch it was replayed, so the row stayed, and the publication brought it into the parent.

**Cause.** A job that makes no version has the receipt of the latest one. That was still the fork version, and R95 compared only versions.

**Fix.** The key of such a job records its log position, and a branch inherits it only if that precedes the branch's creation. Both are positions of one log. A backup of one database omits the position, because all branches of its copy are later.
A key that 0.5.0 wrote has no position, and is inherited as before.

**Tests.** `BranchOutcomeTest.jobWithoutVersionIsInheritedOnlyFromBeforeTheFork`, and a rule mutation.
