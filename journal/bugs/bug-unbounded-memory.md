# Memory outside the pool

Independent stress tests ended nodes with `OutOfMemoryError` in eight ways. They were one kind: bytes that grow with input, backlog or the number of shards, and that
`MemoryPool` did not count. This file has the common design and every holder. Each bug has its own file.

## Work that cannot be shed

A request can be shed. A replay, a merge or an index read of maintenance cannot, and one of them can be larger than its stage. Three new stages therefore have a `MemoryQueue`:

- Work reserves before it reads, and waits in arrival order.
- One account of a stage at a time may be overdrawn. It never waits again, so it finishes, and waiters that hold memory cannot deadlock.
- Accounts of up to 1 MiB pass the waiters and ignore the overdraft, so a large rollback does not stop every cache miss.

The new stages have no guaranteed share that the others must leave unused, so a calm node has its earlier limits. Each can always use a sixteenth of the pool. The pool can thus be
exceeded by three sixteenths, [a reserve for index reads](bug-large-commits-block-index-reads.md) and the overdrafts. A quarter of the heap is outside the pool and the caches for that. This is a bound for each holder, and no proof
that all worst cases together fit a heap of 1 GiB.

## Holders

| Holder | Stage | Bound |
|---|---|---|
| A message while it arrives | `requests` | From 4 KiB on. A token for some databases holds no more than stays free |
| A request, its compressed frames, its upload or segment | `requests` | The database's share. An array of 4 MiB or more counts as whole heap regions |
| Validation and row conversion | `requests` | Reserved before each allocation. `expected_metadata` now has the limit of metadata |
| A block that is read, converted or waits to be printed | `requests` | The database's share |
| An HTTP body and its parse | `requests` | The token's share. Nothing stays after the reply |
| A page that waits for the log or for its client | `responses` | Its estimated heap size, against the database's or the stream's share |
| JSON while it is printed | `responses` | Five copies |
| A leader's memory tables, log tail, open packs and flush | `memory_tables` | As much as stays free, and 128 MiB of tables. A flush step has up to 32 MiB |
| A decision of over 1 MiB | `memory_tables` | It must fit, or the stage must be three quarters free |
| Releases, and priority requests, while checkpoints fail | `memory_tables` | Releases wait. Priority requests are shed once the stage is full and a checkpoint has taken 10 s |
| A standby's log | `replicas` | Half of the stage. Beyond it, updates are dropped |
| The replay of a takeover or a read, also in a `StoreReader` | `replicas` | The stage, plus one shard |
| Index pages that a read keeps | `index_reads` | The stage, plus one read: a journal of 64 MiB, or the manifests of 256 tags. [Deleted values](bug-scan-kept-deleted-values.md) are not kept |
| Merges, purges, repacking and rebuilt packs | `maintenance` | The stage, plus one step |
| Index cache, block cache | None | An eighth of the heap each |
| Segments being read | None | 32 MiB of large footers for each store, and 256 reads of 128 KiB for each stream |
| Segments being redacted | None | Five copies of 8 MiB, or of one larger segment |
| The listing of the log, and the shards of each key that a redaction has read | None | [An eighth of the heap for each stream](bug-log-listing-without-bound.md) |
| Segment cache, validated schemas | None | 64 MiB and 32 MiB |
| Updates on their way to a standby | None | 32 MiB for each peer, for at most 2 s |
| Open gRPC calls | None | One for each 16 KiB of the pool. A message of the health or reflection service has at most 2 KiB |
| Connections | None | [Shares of the file limit](bug-idle-connections.md) |

The limits for segments being read, the segment cache, validated schemas, updates for a standby and the merged reads of pack rebuilds (32 MiB) [shrink with a heap below 1 GiB](bug-fixed-buffers-exceed-small-heap.md).

Three holders were found by reading, and were left without a bound until 0.5.0: [the HTTP/2 window](../sender-memory.md) of a stream that the node has stopped reading,
a log of format version 1 while it is read, and [the records with which a cluster backup deletes open transactions](bug-pinned-journal-pages.md#the-same-journals-in-a-backup).

The entries of a dropped database that the backup of its successor passes [are bounded](bug-backup-skipped-predecessor-in-one-read.md).

Three more were found by reading and then bounded. No crash was reproduced for them.

| Holder | Bound | Test |
|---|---|---|
| A drop aborts all open transactions of its database in one decision | A begin is shed at 100,000. Aborting them in steps was rejected, because a drop that is then refused would have had an effect | `OpenTransactionLimitTest` |
| A backup read the journals of all open transactions at once | Reads of 8 MiB plus one journal | `BackupJournalMemoryTest` |
| The blocks that `commit_rows` has encoded counted only by the size of its rows | Reserved in `requests` until the reply | `CommitRowsMemoryTest` |

## Leads

| Lead | Result |
|---|---|
| Pages of `list_history` and `list_batches` | Real. A leader kept each page outside the pool while it waited for the log. `JournalMemoryTest.pagesThatWaitForTheLogAreReservedOrShed` |
| Further messages on a unary call | Real, and wider: gRPC keeps even the first message until the client half-closes. Requesting and discarding messages therefore changed nothing. The node now binds `Execute` as a streaming method, which is the same on the wire. `CallerLimitsTest.furtherMessagesOfUnaryCallAreDiscarded` |
| `expected_metadata` | It had no size limit, and was parsed as a schema. No crash was reproduced. `HttpApiTest.expectedMetadataThatNoTableCanHaveIsInvalid` |
| Commits of the largest journals | Eight workers staged, listed, rolled back and committed journals of four 16 MB batches on one node with 1 GiB. All finished, in 59 s. Release 0.3.0 was not tried |

## A failed attempt

A leader first reserved its waiting page in `requests`. The simulation's smallest pools rely on one reservation always fitting an empty stage, and the request's own
reservation was already there, so a listing was shed forever. Pages now use `responses`.
