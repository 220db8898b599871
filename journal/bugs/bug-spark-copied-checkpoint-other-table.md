# A copied checkpoint stored nothing in another table

Found by an independent test of the connectors.

## Symptom

A copy of a checkpoint that fed a second table of the database reported success for each epoch, and the table stayed empty.

## Cause

Both queries have one id, and so one offset. The digest covered the rows but not the table, so the second query took the first one's epoch for its own.

## Fix

Each epoch also stores a hash of its table's name, in the offset `spark-table/QUERY_ID`, and a repeated epoch must match it. To mix the name into the digest would have failed a correct stream that repeats an epoch of 0.5.0.

## Test

`StreamTest.copiedCheckpointIsRefusedForAnotherTable`.

## Cost

One more offset is read and written for each epoch. Not timed.
