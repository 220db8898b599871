# A node on a replica joined a running cluster of 0.1.0

**Found by** an independent review of the identity fixes, for 0.3.0. [That fix](bug-node-on-store-copy-joins-original.md) left 0.1.0 open.

**Symptom.** A node on a bucket that was still being replicated introduced itself to the original's node, which would then give it shards.

**Cause.** Release 0.1.0 cannot read a record of format version 2, so it never found a new node. The new node therefore took a changing record as proof of a shared store.

**Fix.** A node that sees a changing record of version 1 writes its own in that version, which differs only in the trailer. It then waits to be probed, as it does for 0.3.0 (R17). No upgrade step was needed.

**Tests.** `ReplicatedStoreTest.nodeOnReplicaDoesNotJoinOriginalWithFormatVersion1`, which was an expected failure. `UpgradeTest` shows that a real node of 0.1.0 finds the record.

**Cost.** A resumed node of 0.1.0 learns of the new one at its next listing. Not measured.
