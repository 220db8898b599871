# Maintenance rewrote blocks that a branch shared

**Found by** an independent test of branches.

**Symptom.** One upsert of one row on each side made a branch unpublishable. So did a correction on a branch whose parent only appended, with `--compact auto`.

**Cause.** An upsert merges the small blocks of earlier upserts, and ignored that a branch may share them. Automatic compaction knew the shared blocks only from a listing that was up to two seconds old.

**Fix.** Each snapshot has the first unshared block id, and neither kind of merge selects a lower one. Its commit names its lowest merged block, and the leader refuses it if a new branch shares that.
The next attempt discards the merge. The rewrite of marks for a retention does the same.

**Tests.** `PublicationModelTest`, which is seeded, and one each in `BlockClusteringTest` and `CompactionCursorTest`.

**Cost.** A snapshot of a database with branches reads their entries, at most 100.

**Open.** An upsert still rewrites a shared block in which it replaces over 2,048 rows, which conflicts with any change of that block on the other side. The publication would have to move marks into the copy. `PublicationModelTest` has the case.
