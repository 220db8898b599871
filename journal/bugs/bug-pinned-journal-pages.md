# Expiries and rollbacks of large journals ended nodes

**Found by** an independent stress test (70 transactions that expired together ended every future leader) and an independent test of the engine (20 concurrent rollbacks of 60 MB).

**Cause,** as reported. An index read keeps every page that it has loaded, outside the pool. One timer step loaded the first journal page, of up to 16 MB, of 256 transactions. Timers are durable, so each successor did the same.

**Fix.** `PinnedExtents` reserves pages before they load. A read without memory drops its pages and [waits](bug-unbounded-memory.md) for twice as much. That alone would not bound the timer step, which is one read,
so the step ends after 8 MiB of journal pages. The reloading of an earlier attempt's reads stops at 64 MiB, or it would load all 256 pages anyway. A value of 4 MiB or more gets its own section, so that scans and merges of
neighboring keys do not load it.

Three nodes with 1 GiB opened the store on which 0.3.0 had just exited, and committed.

**Tests.** `JournalMemoryTest`.

**Cost.** Large reads wait for each other. Speed was not measured. The index format is unchanged.

## The same journals in a backup

A cluster backup deletes the open transactions from its copy of the index. It kept those deletions in memory and in the snapshot, one for each staged batch and object.
Now it flushes them to index files of the destination, every 4 MiB. Leaving the deletion to the restored leader was the alternative, but the backup would then have had to copy every staged block.
`BackupJournalMemoryTest` checks the bound, and `ClusterBackupTest.omitsALongJournal` the restored cluster.
