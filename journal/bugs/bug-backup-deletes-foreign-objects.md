# A backup deleted objects that it had not written

Found by an independent test of the operator's tools.

## Symptom

A cluster that had moved into its former backup bucket lost every root at the next scheduled backup. A store under `shards/1` of a backup was deleted.

## Cause

The `backup` object sufficed to accept a destination, and every unneeded key under a shard was obsolete.

## Fix

A run refuses a destination with a `cluster` object or a root. It considers only keys of the exact forms that it writes, which no store under a deeper prefix has. Reading each trailer before a deletion was rejected: a damaged object would then stay for good, with its erased data. A node refuses a store that has both objects, because a scheduled command of 0.3.0 would still destroy it.

The refusal first came after the node had bound its ports, which the finder's harness took for a start. It now precedes them.

An independent review found that the new read stopped a node whose `file://` store had a backup in its subdirectory `backup`. The adapter now reads a directory as absent, as the others do.

## Test

`BackupDestinationTest.refusesADestinationThatAlsoHoldsACluster`, `noNodeStartsOnAStoreThatAlsoHoldsABackup` and `deletesNoObjectOfAStoreUnderItsPrefix`. Each failed without the fix.

## Cost

One read for each run and each start of a node.
