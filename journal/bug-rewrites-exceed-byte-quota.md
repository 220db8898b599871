# Rewrites take a database above its byte quota

**Found by** the design of [policies](policies.md#quotas), which recorded it as a limit. **It is open.**

**Symptom.** 20 commits that each replace a database's only block leave it with 21 stored blocks, under a quota of four.

**Cause.** A rewrite that does not enlarge the latest version is always allowed, and the replaced blocks count until their versions expire.

**Why it stays.** A delete must store its copy of a block before the version with the original can expire. At any ceiling, the leader can only refuse the delete, or expire a version that nobody asked it to.
The first breaks the promise that deletes pass the quota, which an erasure of one person's rows needs. The second breaks P4. No fix was attempted.

**Test.** `PolicyTest.byteQuotaBoundsTheHistoryOfRewrites` is expected to fail.
