# `undone` was true for rows that were present, and false for truncated ones

Found by an independent test of the engine, and an independent check of recorded histories.

## Symptom

A commit that appended rows and created an empty table was undone after that table's metadata changed. The command then advised a new key,
which doubles the rows. By a transaction's id or a refused run's id, a truncated commit was not undone.

## Cause

Truncation was inferred from block ids, which is exact only for a table that got blocks. The changed tables were looked up by the request's
key or the commit's ledger entry, and not in the entry that had supplied the receipt.

## Fix

An outcome records which tables got blocks, and only those can be undone by a truncation. A table records the version that created it, so a
drop with a re-creation is exact too. A transaction stores its changed tables. Outcomes of 0.3.0 use their manifest while it exists, and the
old inference after it has expired.

## Alternatives and mistakes

Recording truncations, as suggested, would still report the commit as undone when only its empty table is truncated.

The first version let no truncation undo a commit that added no blocks at all. The independent checker of histories flagged that change from 0.3.0, which
the bug did not require, so such commits keep the earlier answer. That checker still flags a commit that only removed blocks from the truncated table, and added its rows
to another (5 of 147,292 calls). Those rows are present, so `undone` would advise doubling them. With its rule limited to the tables that got blocks, it found no violation.

That was a narrower promise, and the advice was the real fault: it also doubled rows if one of two tables that got blocks was truncated. Now a table records the version of its last truncation,
and an outcome the tables that lost blocks, so such a commit is undone. The command and the manual say to apply only what is missing. A table whose metadata alone changed, in a commit with
blocks for others, still does not count.

## Tests

`ReplayScenarioTest`, `UndoneCommitsTest`, and the new `UndoneCheck` in the simulation.

## Cost

New fields `has_added_blocks` and `has_removed_blocks` of `ChangedTables`, `TransactionEntry.changed_tables`, and `created_version` and `truncated_version` of a table.
