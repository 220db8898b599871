# A Python replacement conflicted with every upsert of the other side

**Found by** an independent test of branches.

**Symptom.** A backfill of day 8 on a branch could not be published after the database had loaded day 9. With `varve import` it could.

**Cause.** `Table.replace` declared no bounds, and `Table.upsert` only those of its key. For a commit that costs a retry, and for a publication it is final.

**Fix.** The client already has both: the node's filter of the predicate, and the bounds in the metadata of each new block. `_bounds.py` encloses them in one range for each column, so no request is added.

**Test.** `test_replacement_conflicts_only_with_rows_in_its_range`.

**Cost.** The entry of a Python upsert has the bounds of up to 48 columns, like that of a Java one.
