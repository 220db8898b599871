# The documented recovery applied no lost job after a restore under the own name

Found by an independent test of the operator's tools.

## Symptom

The reruns exited with 0 as replayed and undone, and their rows stayed absent.

## Cause

Keys belong to the name, so those of the commits after the backup survived the drop and the restore.

## Fix

The restore records the lost versions. A key with a commit among them reads as a fence at the restore's log position. So a new run applies once, as after any other restore, and a re-send of the old run is superseded. The job is in the latest version at most once, because no retained version derives from a lost one. A request with the key and the old id is uncertain.

Reporting the key as committed and undone, while a new run applies, was rejected: a client that finds a commit skips its staging, and would then commit nothing under the key. Exit code 5 would have been true, but recovers no rows.

## Test

`RestoreIntegrityTest.rerunAppliesALostJobOnceAfterARestoreUnderItsOwnName`, which failed without the fix.

## Cost

One stored field. A lookup of such a key says cancelled, where it said committed and undone. A restore that 0.3.0 finished has no such record.
