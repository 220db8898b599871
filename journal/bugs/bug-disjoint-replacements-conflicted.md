# Disjoint replacements made a branch unpublishable

**Found by** an independent test of branches.

**Symptom.** A branch replaced days 1 and 20, and the database day 10. The publication conflicted. So did 100 upserts a side in alternating ranges of keys.

**Cause.** The publication united all the branch's bounds into one range and one set of 32-bit hashes. The range covered the gaps, and the hashes collided across ranges.

**Fix.** `SelectionList` keeps each commit's bounds apart, with its hashes in a sorted array. It unites neighbors only beyond 2,048 commits of a table, and drops hashes only beyond 16 MiB, or a sixteenth of a smaller heap, for the whole publication.

**Tests.** `PublicationConflictTest.replacementsConflictOnlyIfTheyShareARange`, which is seeded, and `SelectionListTest`.

**Cost.** Each upsert of the database since the fork is compared with up to 2,048 ranges instead of one.
