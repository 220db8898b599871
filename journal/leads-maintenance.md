# Leads about memory and maintenance that needed no fix of their own

| Lead | Tried | Result |
|---|---|---|
| A purge skips a section that a merge has replaced, and so keeps erased bytes | 30 seeds of `PurgeTest.removesBytesOfReplacedAndDeletedValues`, which skipped 199 sections and left no removed byte | A skipped section is no longer in the manifest. The merge copied only its live range, which the purge had cleaned. A partly consumed section keeps its identity, and is copied |
| A redaction ignores the revision record (S16) | Read the code | [Already fixed](bugs/bug-old-root-without-revision-record.md): it reads each root as trimming does |
| A backup reads all journals of a shard at once | Read the code | Already bounded (`BackupJournalMemoryTest`) |
| `index_reads` stays above 200 MiB without a request | 12 commits of 60 MB on a node with 1 GiB, before and after [scans stopped keeping deleted values](bugs/bug-scan-kept-deleted-values.md) | No leak. Before, the stage moved between 180 and 395 MiB for all 200 s that were watched. Afterwards it was empty in 5 to 25 s in three runs, and not yet after 30 s in a fourth. The likely cause is the cleanup of a journal, each step of which passes the batches that it has already deleted |
| Pages of `list_history` and `watch`, `expected_metadata`, and large commits end a node | One node with 1 GiB: 600 concurrent listings and 600 watches of manifests with 1,000 tables, 16 commits with 60 MB of expected metadata, and 8 with 60 MB of block metadata | All got their results after re-sends, and the pool drained |
| A message without memory ends its stream, and leaves the other requests on it uncertain | Read the code. The 8 commits above were unary calls, met this 32 times, and each committed | That outcome is true and documented, and a re-send settles it |
| `fsck` leaves a table at its first new object, so a repack hides older damage | `FsckTest.reportsDamagedBlockAfterChangeOfSnapshot` | Not by a repack, but [by a removal](bugs/bug-fsck-missed-removed-block.md) |
| Nested backups on `file://` delete each other's objects | Real processes: four backups inside another backup, three inside the running store, and then a second run of the outer one | All eight were restored without an error, and `fsck` passed. A destination that contains the store was refused |
| TLS fails under load | `bench failover --tls` at only 200 commits/s, once, with a pause, a stop and a kill | All 9,025 measured commits were acknowledged, no read failed, and the verification passed |
| The rebuilding of a pack waits behind merges whose writes hang | Read the code | It needs the whole stage held by hanging writes, and ends with that fault. Not run |
