# `undone` was false for jobs whose changes were gone, around branches

**Found by** an independent test of branches.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A published truncation removed a job's rows | To keep the parent's appends, it is published as removals, which undo nothing | The table's definition records the fork version as cleared, so a restore brings the earlier state back too | `BranchOutcomeTest.publishedTruncationUndoesOnlyTheInheritedJobs` |
| A publication's flag returned to false when its version expired | Only the manifest had its tables | The ledger and the branch's record store them | `BranchOutcomeTest.publicationStaysUndoneAfterItsVersionExpires` |
| A branch missed the drop of the table of an inherited key of 0.2.0 | It read the manifest under its own name | It reads the parent's manifest and definitions | `UndoneCommitsTest.reportsInheritedCommitWithoutRecordedTables` |

Publications that 0.5.0 made lack the new records.
