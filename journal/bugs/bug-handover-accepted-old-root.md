# A handover and a sweep ignored the revision record

**Found by** an independent review of [the revision record](bug-old-root-without-revision-record.md), as leads from the code. Both were then shown in virtual time. **It is partly fixed.**

**Symptom.** A standby had seen an epoch's release, but not its successor, which acknowledged a commit and died. The store got an old copy of the root. The standby took over from it, and the commit was gone.
In the second case, a new leader could not write `revisions/0`, and still deleted the index files of its predecessor. That root was accepted later, and lacked them.

**Cause.** A takeover after a release read the record, but did not wait for it. `RevisionGate` held back only the requests of clients.

**Fix (S16).** A takeover after a release checks the record before it swaps the root, unless this node began that handover within the last 2 s. A check after the swap would cost nothing, but the new root can have exactly the recorded revision, and then passes.
The expiry of transactions and versions, the release of blocks and the sweeps wait until the record covers the epoch. Checkpoints continue, because they delete nothing.

**Tests.** `OldCopyTest.rootOfReleasedEpochIsRefusedByStandbyThatKnowsNoLaterOne` and `RevisionRecordFaultTest.successorDeletesNoObjectDuringOutageOfRevisionRecord` failed without the fix. Each has a rule mutation. `rootOfReleasedEpochIsRefusedByTargetOfDelayedHandover` covers a paused target.

**What is left.** The first version waited in every handover, and failed two fault tests. Seed 15 of `ManySeedsTest.boundsLatencyOfFailoversThatOverloadTheSurvivors` had a commit of 12.3 s, which a trace attributed to
[the open bug of overloaded survivors](bug-loosened-latency-tests.md). A higher priority for the read moved the random sequence past that, but three handovers still missed the 2 s of `StandbyTest.newNodeAcceptsBusyShardsOnlyAfterItsWarmUp`.
So a prompt handover does not wait. Its target accepts an old root if it lacks the later one: that of a successor that came and went within those 2 s, or one whose updates were all lost. `PromptHandoverTest` is the expected failure.

**Cost.** A late takeover of a released epoch waits for a read that it already sent, and fails while the record is unreadable, as a failover does. While the record cannot be written, a new leader expires and deletes nothing.
