# An old root was accepted if its revision record had a fault too

**Found by** an independent test of the core, as a lead from the code. **It is partly fixed.**

**Symptom.** `revisions/0` could not be written, or was deleted, and the store then got an old copy of that root. Reads omitted an acknowledged commit without an error.

**Cause.** Only that record reveals an old root (S16), and nothing waited for its write.

**Fix.** A leader trims its sections only after the record covers the checkpoint. An old root of the same epoch is then either refused, or still has its log.

**What is left.**

- The record is deleted. A shard that an earlier release wrote has none either, and the deletion is how an operator accepts an old root.
- The record cannot be written, and the leader has changed since the old root. Nothing else outside the shard's keys names the new epoch for long. A fix must hold a new leader's commits until the record is
  written. That adds two store requests to every failover, and makes a fault of one more key stop the shard. It was not attempted.

**Tests.** `RevisionRecordFaultTest.oldRootOmitsNoCommitDuringOutageOfRevisionRecord` fails without the fix. That class has an expected failure for each remaining case.

**Cost.** Trimming starts one read and one write later. A leader that cannot write the record deletes no segment.
