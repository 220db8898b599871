# A node deleted the files of a cluster that was restored into its bucket

**Found by** an independent test of the operator's tools, as a lead from the code.

**Symptom.** A node outlived the emptying of its bucket, and then deleted five index files of the new cluster there.

**Cause.** A sweep judges keys by name, and a restored cluster has the same names.

**Fix.** `DeletionGuard` reads `cluster` before each deletion under `shards/`, on every adapter. Other keys have random ids. The adapter contract has no conditional delete, so a node that is paused between that read and its request can still delete one batch,
of keys that were garbage in the old cluster.

**Test.** `ReplacedClusterTest.nodeOfFormerClusterDeletesNothingInItsBucket`, which failed without the fix.

**Cost.** One read for each such batch. Not measured.
