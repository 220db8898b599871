# The steady state

## Problem

A cluster that has run for months deletes and reads as much as it writes. `bench steady` had run only on the engine of 0.4.0, its store kept growing, and several tasks cost time in proportion to a database's size.
The largest gap was the index cache, which has [its own entry](disk-cache.md).

## Where the requests go

These are the medians of the three runs of `7abd6ef3` in that entry, at 2,000 commits/s and 184 MiB/s of payload. Their windows began 25 s after the load, so they lack most repacking.

| Objects | Writes/s | MiB/s | Reads/s | MiB/s | USD per million commits |
|---|---|---|---|---|---|
| Log segments, with their read-backs | 337 | 191 | 1,350 | 81 | 1.11 |
| Packs | 44 | 153 | 172 | 45 | 0.14 |
| Uploads and repacked objects | 23 | 45 | 29 | 25 | 0.06 |
| Index files | 138 | 3.4 | 327 | 2.8 | 0.41 |
| Roots, stream and revision records | 81 | 0.1 | 330 | 0 | 0.27 |
| Listings | 37 | | | | 0.09 |

The last three rows follow the shards and not the load. 1,000 of the log's reads were of recent blocks.

## The store was flat

`store_mib` included the benchmark's own reference writes: up to 500 objects of 4 KiB a second, or 117 MiB a minute. The report now counts the cluster's objects only, by kind.

One run of an hour had one node with 8 shards, 375 databases, 62 commits/s and filters of ten times their cache, on four shared cores. It committed 20 GiB, at 2.22 store bytes for each payload byte, with no failure or violation.

| After minutes | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| Packs and uploads, MiB | 333 | 292 | 298 | 290 | 338 | 330 |
| Log, MiB | 131 | 141 | 138 | 135 | 132 | 148 |
| Index, MiB | 74 | 77 | 85 | 92 | 99 | 106 |
| Commit p99, ms | 103 | 95 | 110 | 106 | 133 | 104 |

`SteadyStateTest` runs one shard for an hour of virtual time, with a takeover in the middle. In its six periods, packs, uploads and the log held 3.30 to 3.41 MB on average, and the leader sent 59,100 to 60,000 requests.
The index grew by about 210 bytes a commit, because the ledger keeps a request for seven days.

A block stays in the store for about 40 s beyond its retention. A round of reclamation waits 15 s, and its purge waits for two checkpoints and another 15 s.

## Work that follows the change

| Task | It used to | Now |
|---|---|---|
| Release | Test every removed block that a retained version has | Pages and sections record their lowest removal version, and the scan skips those above the horizon |
| Release after a restore | Test every live block from before the restore, at each later expiry | Doubling and halving strides find the end of the restored span. Starting them from both ends later cut the index bytes of a release in 100,000 blocks from 2.9 to 0.9 MB |
| Purge | Read the database's whole key range in nine families | It skips sections without tombstones in whose range no other run has a key. That costs one page of each run |
| Automatic compaction | List the whole table in each step | It lists 10,000 blocks. One window follows the newest blocks, and another cycles through the older ones |

`ReleaseCostTest` expires one block beside 10,000 and 100,000 others. The decisions show the release by itself, and the first row's bytes the purge by itself.

| The other blocks were | Decisions before | After | Index MB before | After |
|---|---|---|---|---|
| Appended | 29, 30 | 29, 31 | 1.0, 8.3 | 0.4, 0.8 |
| Removed by retained versions | 341, 3,569 | 30, 27 | 14, 385 | 0.3, 0.4 |
| Restored | 530, 4,349 | 31, 32 | 11, 497 | 0.5, 2.2 |

Following only the tombstones would have been simpler for the purge. But an undone commit's block id is used again, and its metadata then lies under a live value without any tombstone.

**The first version of the skip lost blocks.** A scan that skips a page can return an older value of a key. I had argued that an older value has fewer removals, and so never releases more.
An independent review found the exception: a large commit writes a removal, is undone, and the real removal later replaces the tombstone. The undone removal then looked expired.
The release now confirms each candidate by its key, and a rule mutation removes that check. No release had the bug, and 400 simulation seeds had not found it.

**A release waited for the log after each step.** In `BusyReleaseTest`, one database released 7,400 versions a second of virtual time, on a store that is about twice as fast as S3.
Waiting after every sixteenth step gives 19,400. Nothing acts on a step's result, and each sweep still waits until the state that it read is durable (R3).

## Recent blocks

Nine in ten reads are of blocks from the last 2 s, which the leader has just held in its pack buffer. It now keeps those buffers, up to an eighth of the heap's size, and copies nothing more for a commit.
Putting the blocks in the heap's block cache was rejected without a run, because the collector would copy each of them.

On one node at a twelfth of the load, the median read took 2 ms instead of 29, and store reads fell from 1.6 to 0.8 bytes for each payload byte, most of them for repacking. Each figure is from one run on shared cores.
On three nodes the median stayed at 29 ms, because clients spread block reads over the nodes. So the leader now sends a recent block with its answer to a forwarded read: once for each block, and not while its link is saturated.

On two nodes with too little CPU time, about a third of the reads then went to the store.

Concurrent reads of neighbors in one object [already shared a request](block-scans.md), and a busy database has its own packs. The gap that a shared read may span stays at 16 KiB, because a wider one would fetch other databases' blocks.

## What stands in the way

- **Typed rows with compaction write 2.85 bytes** for each payload byte (one run of 240 s, one node, 120 commits/s): 1.23 to the log, 0.99 to packs, and 0.60 for large commits, compaction and repacking. Compaction is a third write, so 2.6 needs segments as final objects.
- **A round of reclamation also pauses,** so one database that deletes as it writes is limited to about 14,000 commits/s (calculated), and not the design's 20,000.
- **Removals in random order** touch every page of the oldest run. A release then passes over its entries without decoding them, and a purge rewrites each section that had one.
- **A release still tests** each marked block, each block that only a tag retains, and each retained truncation.
- **A new leader's automatic compaction** starts at a table's first block. For 33 million blocks, that is 6,600 steps before it reaches the newest.

## The measured runs

[`bin/varve bench steady`](../dev/benchmarks.md#steady-state) offers 2,000 commits/s of 64 KiB to 4 MB from 2,400 clients, with key filters of ten times their cache. The first two rows ran alternately on the same machine, with
`--no-control --keys 2000000 --warmup 25s --duration 24s`. The others are scaled, on one node and four shared cores. No request failed or was uncertain, and verification found no violation.

| Run | Runs, window | p99 ms: 64 KiB | Up to 512 KiB | Larger | Store bytes a payload byte (target 2.6) | USD per million commits |
|---|---|---|---|---|---|---|
| 0.5.0 | 3, 24 s | 114 to 121 | 115 to 127 | 291 to 301 | 2.13 to 2.17 | 2.1 |
| An earlier build, without the disk cache | 3, 24 s | 421 to 439 | 426 to 435 | 617 to 657 | 2.07 to 2.11 | 7.4 to 7.9 |
| 170 commits/s | 3, 60 s | 96 to 106 | 98 to 116 | 237 to 268 | 2.14 to 2.21 | |
| Its control, without deletion and reads | 3, 60 s | 94 to 98 | 99 to 115 | 244 to 274 | | |
| 62 commits/s | 1, 1 h | 96 | 106 | 333 | 2.22 | |
| 120 commits/s, `--rows`, default cache | 1, 240 s | 104 | 118 | 260 | **2.85** | |

At 170 commits/s, the p99 of each size class was 0.86 to 1.10 times the control's (target 1.2). The full load has not run with its control, and its windows lack most repacking.
Throughout the hour, the store held 290 to 338 MiB of packs and uploads, while 20 GiB were committed. Only the index grew, because the ledger keeps each request for seven days.

A commit above 1 MiB takes 40 to 45 ms longer, because its blocks are uploaded before the log write. In one scaled run of `bench sizes`, the median was 54 ms for 64 KiB, 62 for 950 kB, 108 for 1.15 MB, 172 for one block of 4 MB and 120 for 4 MB in 60 blocks.

One later run of 5cb62e0a had its control and windows of 60 s. The host withheld 1,268 CPU seconds from it. Its p99 was 3.1 s, 21 times the control's, and one read failed. It was not repeated, so the cause is not established.
