# Reads waited for the main store if a zonal log ended in one zone

**Found by** an independent test of the core. **It is open.**

**Symptom.** The main store refused writes, and a leader was killed with its last segment in one zone. Reads of its shards took 24 s in an outage of 25 s. No answer was wrong.

**Cause.** A node that reads [seals the stream for such a segment](bug-restored-zone-lost-commits.md) (S15), which needs writes to the main store.

**Why it stays.** The same objects remain if two zones had confirmed the segment and one was then restored from a backup. Omitting the segment could hide an acknowledged commit, and including it
without a published end could show one that a later takeover excludes. Waiting is the only answer that is right in both cases.

**Test.** `SingleCopyReadTest` checks that the read completes after the outage.
