# One pool and one fair queue

**Problem.** Release 0.1.0 had gained a limit for each benchmark that failed ([overload](overload.md), [isolation](isolation.md)).
Together they protected a shard from one database's commits, and from little else. Single runs on four cores of a shared machine,
beside 300 commits/s of 50 other databases; they are indications only:

| One tenant sends | Release 0.1.0 | Cause |
|---|---|---|
| 500 concurrent listings | Neighbors got 5 commits/s, and every listing succeeded | All mutations were shed before any read |
| One listing after dropping 100,000 tables | It ran on after its timeout; neighbors got 31 commits/s | Each cache miss restarted the scan |
| 50 reads after 100,000 restores | Neighbors got none for 5 s | Each read scanned every restore |
| 63 MiB of empty changes, without permission | Denied after 15 s; neighbors waited up to 2.2 s | Parsed on a network thread before authorization |
| A truncation of 1,000 tables with 256 KiB of metadata | No answer in 20 s; neighbors were shed | 256 MiB were read and copied in one decision |

[Flow control](../core/varve-server/README.md#overload) describes the result, and [another entry](earlier-releases-figures.md#tenant-isolation) has its figures.

## What was replaced

| On a node | Before | After |
|---|---|---|
| Memory limits | 11: routed requests, staged batches, block reads, reserved requests, queued requests, each shard's admission, its takeover queue, its watchers, HTTP bodies, responses, memory tables | One pool with one rule |
| Queues of requests | 4: the event loop's, the takeover's, a dominant database's, a large commit's. Background work had none | One class, used for event loops and for background threads |
| Rules for who is shed by delay | 3: mutations first, the dominant database, whoever comes next | The owner of the backlog |
| Numeric constants in the 13 classes that decide these things | 37 | 34 |
| Lines in those classes | 1,130 | about 1,200 |

The mechanisms are clearly fewer, but the constants and lines are not: those of `FairShare` and `Admission` went, and new ones
estimate the memory of requests that had not been counted at all. Bounding parsers and listings added further limits, which this count omits.

## The queue

**Cost** is the measured time of a turn, so no operation needs a cost model. Bytes count too, because a saturated link must be shared as
well. A request that resumes after a cache miss re-enters the queue. Otherwise 500 listings that wait for one page would run in one task.

- A queue for each shard would share an event loop by request count: a shard of 1 ms listings would starve one of 10 µs commits.
  So the queue knows only databases and blockers, and event loops share a thread by time.
- **Start-time fair queueing**, with a sorted set, came first. In `bench overload --parts commits --nodes 1 --rate 24000 --warmup 12s
  --duration 8s`, three alternating runs on an idle machine, goodput during the surge fell from 29,600, 39,700 and 31,200 commits/s to
  27,200, 20,100 and 27,300. Each whole run acknowledged about as much: 557, 685 and 540 against 618, 545 and 641 thousand.
- **Deficit round robin**, without composite keys, replaced it. That benchmark was not repeated. Side by side on a busy machine, at 50,000
  commits/s, a node used 47.7 and 51.6 µs a commit against 47.3 and 53.3 before the whole change. Restricted to one CPU, it served 40,000
  and 45,900 commits/s against 42,900 and 44,900.

`LoadShedder` alone was wrong for a queue that can be blocked. It takes entries that were queued before it first saw a delay for a
burst. On a saturated link nothing left the queue for 6 s, so the whole backlog counted as a burst, and `OverloadTest` ended with
timeouts. The age of the oldest entry now also sheds.

The cap of 48 MiB/s is gone. A tenant that offers 40,000 commits/s gets them all with a p50 of 55 ms, where it got 35,000 at 277 ms,
and its neighbors' ratio is 1.05 to 1.21.

## Two floods of blocks

A database used to be compared with all others, so two equal floods both stayed inline. It is now compared with the light ones.
The first run still raised the neighbors' p99 4.4 times. The guess was that uploads opened ever more store connections. With at most
256 in flight, three runs gave 2.30, 1.12 and 0.98. **That does not prove the guess:** the host withheld CPU time in both bad runs, and a
timeline showed the event loop late for the first 2 s of a flood, probably while new code paths were compiled.

## Bounded work

- **Listings.** Empty pages with a continuation token would be simplest, but clients of 0.1.0 continue after a page's last entry.
  So the node continues an empty page itself. After 10,000 dropped tables the longest turn fell from 70 to 3 ms, and a cold listing
  from 44 to 6 round trips. The total time is still linear until the versions expire.
- **Restores.** Seeking from a restore to its source fixes repeated restores of one version, but not repeated rollbacks, where each restore
  is an ancestor of the next. Each restore now has one skip pointer. After 10,000 rollbacks a block read fell from 3.2 to 0.04 ms, and
  rose from 7 to 9 round trips when cold. Restores of 0.1.0 have no pointer and are walked one by one.
- **Expiry** tested each dead entry against every restore: one turn of an estimate took 3.5 s. A restore of a retained version adds no
  content, so it is no longer tested.
- **Truncation** refers to the table's metadata, and metadata above 4 KiB has its own entry. Prefetching alone would still write 256 MiB.
  New metadata cannot be written in steps without an undo, so a commit may carry 8 MiB of it.

## A database's appends during its large commit

Letting appends pass would need entries that name no version, and block ids that do not increase with versions. Scans, truncation and
expiry rely on both, so it was not built. The wait was mostly the pauses between steps and the wait for durability, and both now end when a
commit waits. Replacing 20,000 blocks holds appends for at most 0.33 to 0.47 s. The price is fuller segments: the neighbors' ratio is 1.30 to 1.42.

## Imports

5,000 concurrent imports still raise the others' p99 2.0 and 2.6 times, on a quiet host. They use 2,500 databases, so no database is over
its share, and the cause is still [not established](import-pipeline.md#neighbors-of-5000-concurrent-imports).

## Work after long histories

`./mvnw -Dquick -pl :varve-engine -am test -Dtest=HistoryCostBenchmark` times eleven operations after each of eight kinds of history,
with 10,000 and with 100,000 entries. These took over 1 ms, or grew. Each cell has both sizes, from one run on a shared 32-core machine.

| History | Operation | Warm, ms | Longest turn, ms | Cold, store round trips |
|---|---|---|---|---|
| Dropped tables | `list_tables` | 9.5, 63 | 3.2, 3.2 | 6, 12 |
| Dropped tables | `list_history` | 3.7, 2.8 | 3.4, 2.8 | 6, 6 |
| Removed blocks | `estimate_release` | 12, 9.5 | 12, 9.2 | 9, 9 |
| Restores | `read_block` | 0.01, 0.02 | 0.01, 0.02 | 6, 8 |
| Rollbacks | `list_tables` | 0.03, 0.02 | 0.03, 0.02 | 9, 13 |
| Rollbacks | `list_blocks` | 1.7, 2.7 | 1.7, 2.7 | 11, 19 |
| Rollbacks | `read_block` | 0.04, 0.04 | 0.04, 0.04 | 9, 15 |
| Rollbacks | `estimate_release` | 7.6, 43 | 7.5, 43 | 12, 21 |
| Rollbacks | `commit` | 0.04, 0.03 | 0.02, 0.01 | 10, 14 |
| Deleted tags | `read_block` | 0.02, 0.02 | 0.02, 0.02 | 4, 6 |
| Dropped databases | `read_block` | 0.02, 0.02 | 0.02, 0.02 | 4, 6 |
| Dropped databases | `list_databases` | 4.4, 44 | 3.2, 4.5 | 3, 3 |
| Closed transactions | `read_block` | 0.02, 0.02 | 0.02, 0.02 | 4, 6 |
| Closed transactions | `list_transactions` | 2.9, 0.13 | 2.3, 0.12 | 3, 3 |
| Closed transactions | `estimate_release` | 2.4, 0.12 | 2.3, 0.11 | 6, 6 |
| Closed transactions | `expire_versions` | 2.3, 0.11 | 2.1, 0.1 | 3, 3 |
| Open transactions | `read_block` | 0.02, 0.02 | 0.02, 0.02 | 4, 6 |
| Open transactions | `list_transactions` | 1.7, 1.8 | 1.7, 1.8 | 3, 3 |
| Open transactions | `estimate_release` | 7.2, 86 | 7, 86 | 6, 6 |
| Open transactions | `expire_versions` | 11, 63 | 10, 63 | 3, 3 |

A rollback is a restore that undoes the commit before it. "Cold" is the first request after a takeover.
