# Leads about memory and maintenance that did not reproduce

| Lead | Tried | Result |
|---|---|---|
| A purge skips a section that a merge has replaced, and so keeps erased bytes | 30 seeds of `PurgeTest.removesBytesOfReplacedAndDeletedValues`, which skipped 199 sections and left no removed byte | A skipped section is no longer in the manifest. The merge copied only its live range, which the purge had cleaned. A partly consumed section keeps its identity, and is copied |
| A backup reads all journals of a shard at once | Read the code | Already bounded (`BackupJournalMemoryTest`) |
| `index_reads` stays above 200 MiB without a request | Four commits of 60 MB in turn, after [scans stopped keeping deleted values](bug-scan-kept-deleted-values.md). `LargeMetadataTest` also requires an empty stage | No leak: the stage was empty 5 s later. Each step of the cleanup of a journal passes the batches that it has already deleted, which probably was that memory |
| Pages of `list_history` and `watch`, `expected_metadata`, and large commits end a node | One node with 1 GiB: 600 concurrent listings and 600 watches of manifests with 1,000 tables, 16 commits with 60 MB of expected metadata, and 8 with 60 MB of block metadata | All got their results after re-sends, and the pool drained |
| A message without memory ends its stream, and leaves the other requests on it uncertain | Read the code. The 8 commits above were unary calls, met this 32 times, and each committed | That outcome is true and documented, and a re-send settles it |
| The rebuilding of a pack waits behind merges whose writes hang | Read the code | It needs the whole stage held by hanging writes, and ends with that fault. Not run |
