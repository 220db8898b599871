# A locked key stalls reads on MinIO

**Found by** an independent test of the stores. **It is open.**

**Symptom.** A leader was cut off during the upload of a segment. Reads of the latest version and commits waited 30 s, until MinIO dropped that connection.

**Cause.** MinIO appears to lock a key during a conditional upload, so reads and seals of that key wait. A walk needs an answer from every key of the first empty slot.

**Why no answer is safe.** One key confirms a slot (S1). Take a second run in which the upload completed, the leader acknowledged the commit, and only the reads of that key are slow. Every other request gets the same
answer in both runs. So a reader that stops at this slot, or a candidate that ends the stream there, would lose an acknowledged commit in the second run.
A fix needs two of three keys to confirm a slot, so that two keys can also end it. That changes the format and the latency of every commit, and was not attempted.

**Other ways.** A multipart upload would take the lock only with its last request, but it needs three round trips for every commit, and was not attempted.
The wait is MinIO's idle timeout. With `MINIO_IDLE_TIMEOUT=3s`, the case that showed the bug had its reads after 3.3 s and its commit after 3.4 s (one run).

**Test.** `ReadAfterLeaderFailureTest.readWaitsWhileOneKeyOfASlotIsLocked`.
