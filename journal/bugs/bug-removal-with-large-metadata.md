# The removal of many blocks with large metadata took minutes

**Found by** an independent review of the memory fixes.

**Symptom.** One commit that removed 59,999 blocks with 16 KiB of metadata had not ended after 280 s, and its database's other mutations were shed meanwhile.

**Cause.** It was slow, and no livelock. A step of 128 KiB holds eight such removals, but prefetched the next 1,310. So each of 7,500 steps parsed 21 MB, and waited for the store to read eight more pages. Its pauses alone took 75 s.

**Fix.** A step prefetches only after a miss. After 1,024 steps, a commit shortens its pauses as if another one waited.

The reviewer's commit then took 56 s on a node with 1 GiB, which shared three cores with other work (one run). It writes 1 GB to the log and again to the index, so a larger one can still outlast a timeout of 60 s. It then finishes, and a re-send gets its result.

**Test.** `LargeMetadataTest.removalDoesNotWaitForTheStoreInEachStep`: 7.7 s of virtual time for 6,000 blocks, and 18.2 s without the fix. No test covers the shorter pauses.

**Cost.** None measured.
