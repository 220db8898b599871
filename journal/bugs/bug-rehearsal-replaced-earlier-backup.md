# The rehearsal of an upgrade replaced the backup of 0.3.0

**Found by** a third independent test of the operator's tools.

**Symptom.** A copy of the bucket ran the original's backup job. The backup then lacked a database that the rehearsal had dropped.

**Cause.** Backups of earlier releases name no source, so [the check](bug-newer-store-copy-replaced-backup.md) accepted any.

**Fix.** Such a backup is updated only by a store whose `cluster` object is no newer than the backup's start: by its modification time on S3, or its change time in a directory.
The suggested fix, to always require `--adopt`, would have stopped every scheduled backup at the upgrade.

A copy from before that backup still passes if the original committed nothing in between. It then has the backed-up state and could itself have made that backup, so nothing tells it from the source.

**Tests.** `BackupDestinationTest.laterCopyDoesNotReplaceABackupWithoutLocation` failed without the check. On real processes, the backup kept its database, and the original updated the backups of 0.2.0 and 0.3.0.

**Cost.** One more read for each run. `--adopt` is needed once on Azure and other adapters that report no such time, and after a `chown` of a directory.
