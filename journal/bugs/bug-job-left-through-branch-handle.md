# A Java job that committed through `getBranch` applied twice

**Found by** an independent test of client histories.

**Symptom.** A keyed `Job` committed through `job.getDatabase().getBranch(...)`. A later step failed, the job reported no effect, and its next run committed again.

**Cause.** The branch's handle had no job, so its commit had no key. `createBranch` and `dropBranch` left the job in the same way.

**Fix.** That handle only reads. A mutation, a transaction or a new job throws `IllegalStateException`, which names `getBranch(branch).newJob(...)`. It cannot join the job, because the job's key is looked up, fenced and resolved in the parent.

**Test.** `BranchOutcomeTest.branchOfJobHandleRefusesMutations`.
