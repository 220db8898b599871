# An upsert beside an overwrite left two rows with one key

Found by an independent test of the connectors.

## Symptom

An upsert of a new key was in flight while Spark overwrote the table with rows that had this key. Both committed.

## Cause

An upsert conflicts through the blocks that it changes, or through declared insertions. It changed no block, and a truncation declared no insertion.

## Fix

The leader records a truncation that adds blocks as an insertion without bounds, and on a branch as a replacement of all rows. That covers every client, and publications. A truncation without blocks needs none, because the upsert can count as later.

## Test

`OverwriteScenarioTest`. Three of its four cases failed without the fix.

## Cost

One index entry for each overwrite. A branch that overwrites a table cannot be published after its database has upserted into that table.
