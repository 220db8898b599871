# A backup to a directory, and a restore into one, trusted the host's clock

**Found by** an independent test of the operator's tools.

**Symptom.** A host whose clock was an hour behind restored a backup from S3 into `file://`, and `resolve` then reported a lost commit as cancelled. With a clock that was ahead, a backup to `file://` printed a `backup_time` that it did not cover.

**Cause.** Both compared the host only with the destination, and a directory has no clock.

**Fix.** Both also ask the store that they read (`readServerTime`). A backup to a store without a clock takes the source's time if the host's is later. A restore refuses a host that is over five minutes behind the backup's store,
or behind the change time of a directory's `backup`. Raising the restore time to that of the backup was rejected: the lost commits are the later ones.

**What no check can close.** From a directory into a directory, the host has the only clock. If it is behind, but after the backup's last write, every input equals that of an earlier restore with a right clock.
That restore must let `resolve` cancel the ids of the following minutes, and this one must not. [An id from a clock that is ahead](bug-restored-cluster-denies-lost-commit.md) is the same case. `BackupClockTest` has the expected failure.

**Test.** All four cases of `BackupClockTest` failed without the fix. `S3ResponseTest` and `AzuriteTest` read the servers' times.

**Cost.** One more read for each command. A backup's store whose clock is over five minutes ahead stops the restore until it is corrected, or the backup is copied.
