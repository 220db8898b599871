# A paused backup wrote erased data after a later one had completed

**Found by** examining a lead about backups.

**Symptom.** Run 1 read a block and was paused. The block was erased, and run 2 completed, as the manual asks. Run 1 resumed, wrote the block to the destination, and failed as superseded. The block stayed there. Both kinds of backup did this.

**Cause.** A run deleted only the objects of a listing from its own start, and a superseded run deleted nothing.

**Options.**

| Option | Result |
|---|---|
| Read the head before each write | Doubles the requests, and a pause between the two has the same effect |
| A superseded run deletes what it wrote | The later backup may have reused those objects |
| Every run sweeps after its last write, by the published backup | Chosen |

**Fix.** `BackupSweep` lists the destination and deletes what the published backup does not need. It replaces both sets of obsolete keys that the runs kept in memory.

Moving the listing to the end broke the argument that a deleted key is never needed again: a superseded run could copy from a newer state than the published one, and a third run could reuse that copy while its deletion was delayed. So a run now reads the head after each snapshot, and stops if a later run has begun.

**Tests.** Four cases of `OverlappingBackupTest` failed without the sweep. `delayedDeletionSparesTheObjectsOfALaterBackup` fails without that read of the head.

**Limit.** A run that is killed between its late write and its sweep leaves the object until the next run. A store cannot fence writes to other keys, so no design avoids that.

**Cost.** One more listing of the destination, two reads of its head for each shard, and one scan of the backup's object entries.
