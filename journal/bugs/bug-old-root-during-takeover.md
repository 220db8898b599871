# Two commits got one version, and a lost revision record stopped a shard

**Symptoms.** All four need a store that loses or rolls back an object, which 0.4.0 promised to detect (S16).

1. Candidate A read the revision record, and its swap of the root was delayed. B took over and acknowledged version 1. The store got the old root back, A's swap succeeded, and A acknowledged version 1 too.
2. The target of a handover accepted an old root within 2 s of its start.
3. An old root was accepted if the record was lost too.
4. A new leader shed every commit forever if the record was deleted during its swap.

**Cause.** The record held only a number, and two successors of one root have the same number. Stores of 0.3.0 had no record, so its absence had to be valid. A swap of an absent key is never settled (R1), and this one had no timeout.

**Fix.**

- The record names the epoch with its random suffix, and is replaced only by a descendant. A root lists the last revision of each earlier epoch that the record may still name. A takeover drops those that the record has passed, so the list usually has one entry.
- A leader that cannot raise the record ends its epoch. Its process also discards the root that it derived from the old copy, once it reads the right one.
- The migration and each new cluster write every record, so an absent one is an error that names `varve store repair`. A running leader creates it again, because it has checked its root.
- A write of the record times out after 10 s, and starts again with a read.
- A handover always waits for a read of the record.

**What was rejected.** A list of the ancestors' epochs without their revisions accepts a swap of the root from before the last checkpoint, whose files may be deleted. Listing only the parent
accepts a foreign root after two unrecorded epochs. `revision-record.pml` has both as mutations. Reading the record beside the swap of a handover would hide its latency, but would overwrite the old copy, where the rule says that nothing changes.

**Cost.** A handover takes one more read, about 30 ms on the simulated S3. Over 24 seeds, the three handovers in a row of `StandbyTest` end after 2.08 s on average, instead of 1.99 s.

**What remains.** In case 1, A answers reads from the old state until its write of the record fails, which takes one round trip. Making reads wait for that write would stop them whenever the record is unwritable (P5).
A store that rolls back is outside the failure model, and a client that has seen B's commit detects it (R44).

**Tests.** `ConcurrentOldRootTest`, `OldCopyTest` and `RevisionRecordFaultTest`, with three new rule mutations, and the Spin model with 4.7 million states.
