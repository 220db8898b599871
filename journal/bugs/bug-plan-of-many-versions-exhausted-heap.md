# Reading the changes of many large deletes ended a node

**Found by** an independent test of tenants.

**Symptom.** `read_changes` over 1,300 deletes of 50,000 rows each ended a node of 256 MiB.

**Cause.** The plan kept the manifests of up to 2,000 versions before any limit applied, without a reservation.

**Fix.** It reserves them, and ends its range once they take an eighth of the task's limit. The client asks for the next range, as before.

**Test.** `ReservedHeapTest`, and `PagedWorkTest.planOfChangesEndsWhenItsHistoryIsLarge`.
