# A commit dropped the table of its own staged blocks

Found by an independent test of the engine.

## Symptom

The receipt counted ten blocks, and no version had them. Their bytes outlived a complete erasure.

## Cause

`RequestValidator` refused a drop with added blocks, but did not count staged ones. `GarbageScan` took the drop marker for a live definition
that contained them.

## Fix

The commit is invalid, and the transaction stays open. The scan ignores drop markers, so the next expiry or drop of the database releases
the blocks that 0.3.0 left. The suggested cause was right.

## Tests

`FinalOutcomeTest.commitCannotDropTableOfItsStagedBlocks`, `ReleaseTest.releasesBlocksThatWereStagedForDroppedTable`.

## Cost

None.
