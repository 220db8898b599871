# A restore under the database's own name never ended

Found by an independent test of the operator's tools.

## Symptom

With a zone down or a shared pack lost, the command polled without end, after the database had been dropped for it.

## Cause

It needs only the purge of the index, but that was recorded together with the deletion of segments and the repacking.

## Fix

`Eraser` records the purge by itself when the other steps fail or stall, and the erasure stays incomplete. The command fails after five minutes. The same tester found that a read by time missed the backup's tagged version after such a restore, because the lost successor was dated 1 ms after it. It is now dated after the start of the backup.

## Test

`RestoreIntegrityTest.restoresUnderItsOwnNameAfterItsSharedPackWasLost`, `failsIfTheLeaderNeverAcceptsTheFirstPage` and `findsTheTaggedVersionAtTheBackupTimeAfterARestoreUnderItsOwnName`. Each failed without the fix.

## Cost

A stalled erasure purges the index twice. One new stored field, and one in `RestorePage`.
