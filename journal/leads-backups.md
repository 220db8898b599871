# Leads about the log and backups that needed no fix

| Lead | Tried | Result |
|---|---|---|
| A zone that accepts writes and answers 404 makes a node open streams without end | Read `Streams.openWriter` and `ZoneCheck` | A zone must serve its marker before a stream uses it, or the main store replaces it |
| One hung listing stalls a stream's readers | `LostSegmentTest.hungListingDoesNotStallReaders` | The listing is repeated |
| A gap ends a log of 0.1.0 | `MigrationTest.refusesLogThatLostASegmentBeforeItsMigration`, which is expected to fail | That release had up to 500 segments in flight and declared none durable, so a crash leaves the same objects. It is a known issue |
| A pack's checksum sum ignores the order of its blocks | Read `Packer` and `Repacker` | The log decides the order. Two orders need two copies of the store with different histories, and a backup refuses the second copy |
| A damaged first page or snapshot skips the check of the previous backup | Read `PreviousBackup` | Intended: that backup cannot be restored, and the next run must be able to repair it. The source's location is still compared |
| A first run that fails already records its source in the destination | Read `BackupHead` | Intended: the next run reuses its objects, so it must have the same source. The error names `--adopt` |
| The `restore` marker stays in the store of a node that won the race | `ClusterBackupTest.restoreThatLosesToANodeLeavesNoMarker` | Already fixed |
| A lost key reads as committed after a drop or a re-creation | `RestoredOutcomeTest.lostKeyStaysCancelledAfterDropAndCreation` | Already fixed |
| Deletions outrun the backup of a database | 3,000 commits, then ten a second, with a checkpoint every 200 ms and 100 ms for each read, in virtual time | Not reproduced: the backup ended within 4 s. An index above its cache of 64 MiB was not tried, and the manual still names the limit of 100 attempts |

## Not examined

An independent test of the operator's tools left these leads, from the code unless stated otherwise.

- A move in two passes whose second deletes nothing brings back objects that the source has erased.
- A rehearsal node with the original's `--log-store` might delete zonal segments once a move has deleted the original's `cluster`.
- `varve down --dir` on a copy uses the copied process ids.
