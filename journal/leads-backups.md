# Leads about the log and backups

## Leads that needed no fix

| Lead | Tried | Result |
|---|---|---|
| A zone that accepts writes and answers 404 makes a node open streams without end | Read `Streams.openWriter` and `ZoneCheck` | A zone must serve its marker before a stream uses it, or the main store replaces it |
| One hung listing stalls a stream's readers | `LostSegmentTest.hungListingDoesNotStallReaders` | The listing is repeated |
| A gap ends a log of 0.1.0 | `MigrationTest.endsLogAtSegmentThatWasLostBeforeItsMigration` | That release had up to 500 segments in flight and declared none durable, so a crash leaves the same objects. A store that loses a confirmed write is outside the failure model |
| A pack's checksum sum ignores the order of its blocks | Read `Packer` and `Repacker` | The log decides the order. Two orders need two copies of the store with different histories, and a backup refuses the second copy |
| A damaged first page or snapshot skips the check of the previous backup | Read `PreviousBackup` | Intended: that backup cannot be restored, and the next run must be able to repair it. The source's location is still compared |
| A first run that fails already records its source in the destination | Read `BackupHead` | Intended: the next run reuses its objects, so it must have the same source. The error names `--adopt` |
| The `restore` marker stays in the store of a node that won the race | `ClusterBackupTest.restoreThatLosesToANodeLeavesNoMarker` | Already fixed |
| A lost key reads as committed after a drop or a re-creation | `RestoredOutcomeTest.lostKeyStaysCancelledAfterDropAndCreation` | Already fixed |
| Deletions outrun the backup of a database | 3,000 commits, then ten a second, with a checkpoint every 200 ms and 100 ms for each read, in virtual time | Not reproduced: the backup ended within 4 s. An index above its cache of 64 MiB was not tried, and the manual still names the limit of 100 attempts |

## Leads that were examined for 0.5.0

An independent test of the operator's tools left these.

| Lead | Result |
|---|---|
| An abandoned restore under a database's own name leaves the key entries that it overwrote | [Reproduced and fixed](bugs/bug-abandoned-restore-forgot-key.md). A key applied twice |
| A backup that is paused across an erasure brings back erased objects | [Reproduced and fixed](bugs/bug-paused-backup-wrote-erased-data.md) |
| A move in two passes brings back erased objects | [Reproduced and fixed](store-identity.md#three-leads) |
| A rehearsal with the original's `--log-store` deletes zonal segments after a move | [Reproduced and fixed](store-identity.md#three-leads) |
| `varve down --dir` on a copy uses the copied process ids | [Not reproduced](store-identity.md#three-leads) |
| A cluster restore records its time before its last writes, so ids from its last second ran | [Request ids now name their cluster](cluster-ids.md), which replaces that comparison of times |
| A restore from a clock that is far ahead makes every request id uncertain | [The same](cluster-ids.md) |
