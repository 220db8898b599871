# Restoring single tables

The only way to undo a bad backfill was a restore of the whole database. It also removed the rows that other tables had received meanwhile, and their keyed jobs then replayed without adding them again.

| Option | Why not |
|---|---|
| The client copies the old rows in an ordinary commit | It costs the size of the table, and no job learns that it was undone |
| The leader adds the old blocks again under new ids | Each block has one owner, so a release would need reference counts. The work grows with the table |
| A list of tables in the database's restore entry | A lookup in one table would pass over the restores of all others |
| **A lineage for each restored table** | Chosen |

## Why it is safe (R86)

A table's entries are definitions, blocks and deletion vectors, and none refers to another table. So one table behaves like a database whose restores are the whole ones and those that name it, and for which
any other table's restore is a commit. Everything that was [argued for lineages](restore-and-expiry.md) then holds for each table: reads, conflicts, the scan for garbage and the erasure of marked rows.
The restore writes one entry and one head for each table. A database without a table restore makes no further lookup.

The skip pointers needed care. That of a whole restore names a member of the database's lineage, which a table's lineage may have left. It is used only if no restore of the table lies in between.
A table's entries have pointers of their own, to each other. A lookup is linear only in the whole restores that have a hidden restore of the same table between them.

A table restore carries its version in a field of its own. A node of an earlier release therefore refuses it, instead of restoring the whole database. An earlier client reads its manifest as a whole restore, and resets.

## Offsets

Varve does not know which offset feeds which table. Keeping one makes its consumer skip the removed rows, and restoring one makes a consumer of another table store rows twice. So there is no safe default, and the caller
decides for each offset that differs. The leader compares them in the decision, because a client would miss an offset that is created meanwhile. A restored offset is an ordinary change with the new version.

## Jobs

A job is undone if the lineage of any table that it changed or dropped lacks its version, as after the truncation of one of its tables. A job that wrote a restored and another table is thus undone, keeps its rows in the other,
and replays without adding either. To run it again would duplicate those rows, so its key stays used.

A job that names no table is judged by the database's lineage: a commit of offsets alone, and a whole restore. A later table restore [now counts too](bugs/bug-table-restore-missed-undone-jobs.md).
