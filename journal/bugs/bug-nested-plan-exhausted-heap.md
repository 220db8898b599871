# A query plan of nested arrays ended a node

**Found by** an independent test of tenants.

**Symptom.** One `plan_scan` of a read-only token ended a node of 256 MiB.

**Cause.** The node reserved 8 bytes for each character, and the tree of `[]` takes about 50.

**Fix.** It counts the characters that can start an object of the tree. A plan that can never fit gets no filter, so its query reads all blocks.

**Test.** `ReservedHeapTest`.
