# A table restore did not mark a job without tables as undone

**Found by** reading the [journal](../table-restore.md), which had accepted it.

**Symptom.** A restore of the whole database, and a commit of offsets alone, kept `undone` false after a table restore had reverted them.

**Cause.** Both were judged only by the database's lineage, in which a table restore is an ordinary commit.

**Fix.** A lookup of such a job also reads the later table restores that are in effect. A restore of the database is undone if one of those tables lacks its version.
A commit is undone if that restore also changed one of its offsets. Both sides record hashes of the offsets' names, because the ledger outlives an erasure. Commits of 0.5.0 lack them.

**Tests.** `tableRestoreUndoesRestoreOfDatabase` and `tableRestoreUndoesCommitsOfTheOffsetsThatItRestores` in `UndoneCommitsTest`.

**Cost.** Four bytes for each offset of a commit without tables. After a table restore, such a lookup seeks once for each table that has been restored.
