# A database's backup held data of the name's previous tenant

Found by an independent test of the operator's tools.

## Symptom

It had the dropped database's messages, column names and upsert key values, until the leader had released them.

## Cause

The export filtered only blocks by the first version.

## Fix

It filters every family, in a switch that fails for an unknown one. The predecessor's idempotency keys never expire, and so were in every backup. Omitting them was wrong: an independent review showed that its job then applied again, to the restored successor. They are exported as SHA-256 hashes, with only their receipts.

## Test

`RestoreIntegrityTest.backupHoldsNothingOfADroppedDatabaseWithTheSameName`, which failed without the fix.

## Cost

A new key costs a second lookup in a database whose name was used before.
