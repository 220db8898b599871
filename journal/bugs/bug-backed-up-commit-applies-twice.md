# A commit in a backup applied again after the restore

Found by an independent test of the operator's tools.

## Symptom

With the client, the node and the backup on one clock that was 60 s ahead, and a `file://` destination, a saved request id ran a second time in the restored database.

## Cause

The backup listed the ids after its own start time. The restore time covered those before its own. The two times came from different clocks, which left a gap.

## Fix

The suggested export of all retained ids was rejected by arithmetic: at 40,000 commits a second, a shard's ledger has 94 million entries, and is not ordered by database. `LedgerExport` scans at least the newest 250,000. If it stops early, it records the next issue time, and the restore time is raised to that. So the list and the restore time always meet, whatever the clocks read. For a backup of 0.3.0, the import takes the future ids from the manifests, which covers its retained versions.

## Test

`RestoreIntegrityTest.doesNotRepeatACommitIfEveryClockOfTheSourceWasAhead`, which failed without the fix.

## Cost

A backup of one database scans up to 250,000 more entries, and rewrites its pages of ids after any commit. If a busy source's clock was ahead by more than the time until the restore, the restored database's requests are uncertain until the difference has passed. Two new stored fields.
