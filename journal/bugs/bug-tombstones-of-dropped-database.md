# A part of a dropped database's index stayed

**Found by** an [audit of loosened tests](../audit.md): up to a tenth of the index stayed in merged sections that shared a file with a live one.

**Symptom.** That case did not reproduce: 30 seeds of its test each left less than a fiftieth. But the tombstones of a range that is too small to start a merge stayed indefinitely.

**Cause.** A purge removed the deleted values, and kept their tombstones.

**Fix.** A purge removes both. It rewrites the runs from the oldest to the newest, so no manifest has a value without its tombstone. It then copies the shared files, as before.

**Tests.** `PurgeTest.leavesNoTombstonesOfDeletedRange`, which fails without the fix. `ReleaseTest.restoresAndDropsLargeDatabaseInSmallSegments` now allows a fiftieth instead of a seventh.

**Cost.** A purge also rewrites the sections with tombstones in its ranges. Not measured. Families that hold no values of users, such as the registry of objects, keep theirs until a merge.
