# An upsert into many small blocks ended a node

**Found by** an independent test of tenants.

**Symptom.** A Python upsert of one row into 70,000 blocks of 41 columns ended a node of 256 MiB.

**Cause.** The plan kept the descriptor of each block whose bounds allow a key, without a reservation.

**Fix.** It reads 256 candidates at a time, and keeps those with a match, without their bounds. Listings now reserve their blocks [by default](../task-memory.md).

**Test.** `ReservedHeapTest`, and `test_upserts_into_many_blocks`.
