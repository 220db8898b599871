# A backup skipped a dropped predecessor in one read of the index

**Found by** reading the code of [the export's filter](bug-backup-holds-dropped-predecessor.md).

**Symptom.** Until the leader had released a dropped database, the backup of its successor scanned all of its entries of a family in one read. A read keeps its pages in memory, and restarts at each miss.

**Cause.** Only exported entries counted toward the end of a read.

**Fix.** A read ends after 256 KiB of entries, and the next one continues its page. Pages end where they did, so a restore still resumes.

**Test.** `RestoreIntegrityTest.exportSkipsALargePredecessorInBoundedSteps` failed without the limit. An exhausted heap was not reproduced.

**Cost.** Not measured.
