# A database's backup held data of the name's previous tenant

Found by an independent test of the operator's tools.

## Symptom

It had the dropped database's messages, column names and upsert key values, until the leader had released them.

## Cause

The export filtered only blocks by the first version.

## Fix

It filters every family, in a switch that fails for an unknown one. That includes the predecessor's idempotency keys, which never expire and so were in every backup.

## Test

`RestoreIntegrityTest.backupHoldsNothingOfADroppedDatabaseWithTheSameName`, which failed without the fix.

## Cost

A database that is restored under a new name, or into another cluster, does not know its predecessor's keys.
