# An old root was accepted if its revision record had a fault too

**Found by** an independent test of the core, as a lead from the code. **It is partly fixed.**

**Symptom.** `revisions/0` could not be written, or was deleted, and the store then got an old copy of that root. Reads omitted an acknowledged commit without an error.

**Cause.** Only that record reveals an old root (S16), and nothing waited for its write.

**Fix.** Three steps now wait for the record:

| Step | Otherwise |
|---|---|
| A leader trims its sections only after the record covers the checkpoint | An old root of the same epoch was accepted without its log |
| A new leader decides no mutation until the record covers its first root (`RevisionGate`) | Nothing outside the shard's keys named the new epoch, so an old root hid its commits |
| The trimmer of a released epoch, the redactor and the collector raise the record to the root that they rely on | A successor's unrecorded checkpoint let them delete the log of the old root |

The gate precedes the decision. Holding only the reply would overlap the two writes, but a reader of the store could then see a commit that an old root later hides.
Renewals pass it, so that no transaction expires for it. After a second, mutations are shed with the record's key, and reads continue.

**What is left.** The record is deleted, or the leaders were of 0.3.0, which writes none. The store then has an old root, a trimmed or ended stream and no record, as after a crash of 0.3.0 with an idle shard, which must be accepted.
A flag in the root could demand the record, but not in a root from before the first record, and the deletion is how an operator accepts an old root.

**Tests.** In `RevisionRecordFaultTest`, `oldRootOmitsNoCommitDuringOutageOfRevisionRecord`, `successorDecidesNoMutationDuringOutageOfRevisionRecord` and both tests of an unrecorded checkpoint failed without their step.
Two rule mutations. `LostRevisionRecordTest` is the expected failure.

**Cost.** Trimming starts one read and one write later. The first commit after a change of leader waits for one more write, and for a read too if the takeover's has not returned.
While a shard's record cannot be written, its leader deletes no segment, a new leader commits nothing, and no ended stream is deleted.
That includes the streams of other shards, because the earlier roots of the unrecorded one could name any of them. Recording those names needs another write that can fail too, and was not tried. `UnwritableRevisionRecordTest` is the expected failure.
