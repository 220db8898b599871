# A keyed transaction that committed in the source was reported as cancelled

Found by an independent test of the operator's tools.

## Symptom

After a restore of the cluster, `resolve` with the id and the key of a transaction that was open during the backup said cancelled.

## Cause

A key skipped the check for ids from before a restore, although a backup lacks later keys too.

## Fix

Only a committed key settles such a transaction, as it already did for request ids. Otherwise the outcome is uncertain.

## Tests

`ClusterBackupTest`.

## Cost

None.
