# A new leader shed resolves, and expired the lease of an owner whose batches it shed

**Found by** an independent review (the resolves) and an independent test of the core (the lease). Both came from the wait for the revision record, which is new in this release. No committed data was lost.

**Symptom.** While the write of `revisions/0` hung, resolves, aborts and mutations with uploaded blocks got `OVERLOADED` after a second. An owner that renewed only by staging then found its transaction expired.

**Cause.** Only renewals were exempt from the gate, and the shard's clock kept running.

**Fix.** A priority mutation waits for the record until its timeout. The shard's clock stops from the moment at which the gate sheds, as for stalled writes, so leases also get their grace period afterwards.

**Alternatives.** A wait at the head of the queue would delay the renewals behind it. Deciding a resolve before the record is written would let an old copy of the root undo it.

**Test.** `RevisionGateTest`. Three of its cases failed before. `waitingResolveEndsWithTheEpoch` guards against an endless wait.

**Cost.** A waiting request takes a turn every 100 ms, and keeps its memory. A commit with uploaded blocks that outlasts its timeout there is uncertain, where it was shed. A dead owner's transaction stays open during such an outage.
