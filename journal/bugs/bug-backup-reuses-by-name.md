# A backup reused objects by their names

Found by an independent test of the operator's tools.

## Symptom

A run exited with 0 and replaced a good backup with one that could not be restored. That happened after one of its objects was truncated, and after a copy of the bucket had been backed up to the same URI.

## Cause

A key in the listing counted as a copy. Two copies of a store share the cluster id, and give the same names to different packs.

## Fix

A run reads each object that it reuses, and verifies it against the source's checksums. Comparing the listed size was rejected: it misses an inverted bit, and packs of equal size. A resumed cluster restore had the same mistake. A damaged page is written again under the new run's key. A cluster's object is not replaced, because the published backup may need that content.

Verification alone would still let a rehearsal replace the backup of production. `PreviousBackup` requires that the source has had each database's backed-up version, by its number and commit time. Comparing store locations was rejected, because a bucket that was moved should keep its backups, and one that was rolled back in place should not. An independent review got past that check by expiring the version in the copy. For such a version, the source's ledger must not deny its request id. Beyond the ledger retention, only the number is compared.

A restore under the own name trusted the cluster id too. It now refuses a backup whose latest version is above the dropped one, or whose latest commit this cluster's ledger or keys deny.

## Test

`BackupDestinationTest` and `RestoreIntegrityTest.backupOfACopyOfTheStoreIsNotItsOwn`. Each case failed without the fix.

## Cost

A later run reads the whole backup from its destination, so its duration grows with the backup and not with the changes. It still writes only new objects. Not measured.
