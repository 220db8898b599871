# The figures of releases 0.2.0 to 0.4.0

These measurements were published before release 0.5.0 changed the data path, failover and placement. Those that name no release are from 0.2.0 or 0.3.0, and those that name 0.5.0 are from its early builds.
All use the simulated store. Missed targets are bold. [Performance](../docs/performance.md) has the current figures.

## One machine

Three nodes, the workers and the simulator share an otherwise idle 32-core AMD EPYC machine with JDK 17. The load is 40,000 commits/s and 4,000 reads/s
on 12,000 databases in 256 shards (scaled: small blocks). No commit failed or was uncertain in the runs of the next two tables.

| `bin/varve bench` | p50 ms | p99 ms | USD per million commits (target 0.25) | Node cores (target 5) |
|---|---|---|---|---|
| `fleet` on release 0.5.0, one run of 15 s | 36 | 61 | 0.23 | **8.1** |
| `fleet --clients-per-worker 75`: 300 clients, three runs on release 0.3.0 | 50, 54, **746** | 72, 83, **1,275** | 0.21 to 0.22 | **8.8 to 10.1** |

On release 0.5.0, the p99 is 0.59 times one store write's (target 0.65). In the slow run with 300 clients, the machine's host withheld 7 cores. With `--warmup 0s`, release 0.3.0 had a p99 of 1.8 to 2.2 s in the first 10 s,
mostly because the new generator is late, and 71 to 72 ms in the next.

These are three runs of `failover --warmup 20s --duration 30s` for each release, on different occasions:

| Milliseconds | Release 0.5.0 | The engine of 0.4.0 | Target |
|---|---|---|---|
| Longest write stall after SIGTERM | **125 to 240** | **271 to 326** | 220 |
| After SIGKILL | **492 to 1,131** | **1,146 to 1,926** | 450 |
| After SIGSTOP | **704 to 818** | **1,323 to 1,388** | 750 |
| The p99 of all commits | **246 to 582** | **781 to 1,399** | Twice the calm one |
| The slowest commit | 845 to 1,195 | 1,575 to 2,589 | |

The next table is from three runs of `disturbance --rate 20000 --events crash,busy_cpus,slow_store,failing_log,half_starved --fault-duration 8s --recovery 14s` on release 0.4.0, with its marker reads, alternately with release 0.3.0. No commit failed or was uncertain.
The host withheld 51 to 774 CPU seconds a run. The calm p99 was 119 to 131 ms, against 79 to 87 ms.

| Event | Slowest commit, s | Release 0.3.0 | Recovery, s | Release 0.3.0 |
|---|---|---|---|---|
| `crash` | 1.1 to 1.5 | 0.5 to 0.8 | 1 to 1.5 | 0.5 to 1 |
| `busy_cpus` | 2.5 to 3.3 | 2.1 to 2.4 | 2 to 3 | 2.5 to 3 |
| `slow_store` | 1.7 to 1.9 | 1.2 to 1.6 | 2.5 to 3 | 2 to 2.5 |
| `failing_log` | 2.4 to 3.0 | 2.0 to 2.5 | 8.5 to 11.5 | 2.5 to 3 |
| `half_starved` | 2.0 to 6.0 | 3.8 to 4.0 | 4 to 7 | 3 to 5.5 |

With `--events failing_log` alone, its recovery takes 2.5 s in each of three runs. In the sequence, [brief peaks](bugs/bug-slower-recovery-from-crash.md#after-a-failing-log) of up to 430 ms follow the stall.

These figures are from release 0.2.0: with `--store-profile s3-rough`, `fleet` has a p99 of 71 to 72 ms. In a single run, `hot` has a p99 of 59 ms.
In two runs of `peak --rate 250000 --warmup 18s --duration 4s`, nodes served **17,100 and 17,700** commits a CPU second (target 45,000), with a p99 of **346 and 474 ms**.
The peers on the `s3` profile have no current figures.

### Large blocks

One database, in three runs of 5 to 6 s each. No commit failed.

| `bin/varve bench blocks` | p50 ms | p99 ms | Store bytes a payload byte (target 1.3) | USD per million commits |
|---|---|---|---|---|
| `--block-size 65536 --store-profile s3-wide` | 60 to 62 | 110 to 112 | 1.24 | 1.8 |
| SlateDB, with that load | 79 to 95 | 205, 349, 283 | 2.0 | 0.10 |
| `--burst`: 64 KiB to 4 MiB | 126 to 132 | 291 to 341 (target 500) | 1.13 to 1.27 | 9.3 to 10.8 |

The p99 is **0.54**, 0.32 and 0.39 times SlateDB's (target 0.40). These runs uploaded the blocks. On a fast link they are now inline, which sends **2.2 times** the payload.

With small blocks, `hot --store-profile s3-wide` had a p99 of 54 ms and SlateDB 173 ms, a ratio of 0.31 (target 0.33), in one run on a shared machine.

### Zonal log

The [zonal log](../docs/zonal-log.md) runs on three more simulators with the `express` profile, on the same machine. No request failed or was uncertain.

| `bin/varve bench` | p50 ms | p99 ms | Slowest, ms | USD per million commits |
|---|---|---|---|---|
| `fleet --log-zones 3`, three runs of 15 s | 18 | **32 to 34** (target 20) | 126 to 154 | 0.18 |
| With `--lose-zone`, one run of 60 s | 21 | **86** (target 60) | 311 (target 500) | 0.32 |
| `hot --log-zones 3`, one run of 10 s | 19 | **34** (target: half of SlateDB's) | 55 | 0.48 |
| `hot --store-profile express`, without zones, one run | 12 | 19 | 28 | 1.67 |
| SlateDB in that run | 12 | 63 | 118 | |

The profile alone allows a p50 of 13 ms and a p99 of 16 ms for `fleet`: a commit waits up to 2 ms for its segment, and then for the second of three writes, each followed by
a read of the marker. In the `fleet` runs the simulators' own overhead had a p99 of 5 to 10 ms for each of those requests, and of 32 ms with a zone lost.

In one run on eight 4-core machines at 10,000 commits/s, with round trips of 2 ms or more, the calm p50 was 25 ms and the p99 about 50. One zone was cut off for 20 s and later destroyed.
No commit failed or was uncertain. The slowest took **0.75 s** at the cut, **2.0 s** at the return and **0.8 s** at the destruction.

## Several machines

`fleet` at 30,000 commits/s (scaled: small blocks), by the [method for several machines](../dev/benchmarks.md#several-machines): eight nodes, six simulators
and six generators, each on a 4-core virtual machine. The nodes' machines are about two thirds busy, and their heaps are touched at start-up. Each of five runs
had all events below, in turn. **No commit or read failed or was uncertain**, and verification found no violation. When calm, the p99 of an interval of 100 ms averaged 82 to 109 ms.

| Event | Slowest commit, s | Slowest read, s | Evicted after, s (target 3) |
|---|---|---|---|
| The load rises on new processes | 0.3 to 1.0 | 0.3 to 0.6 | |
| SIGKILL and a restart, twice (target 1 s) | **0.9 to 2.2** | **0.6 to 1.8** | |
| SIGTERM and a restart | 0.2 to 0.5 | 0.3 to 0.4 | |
| 64 busy loops on one node for 15 s | 2.2 to 6.9 | 1.9 to 3.2 | **1.3 to 6.2** |
| One node's store requests take 15 times as long | 1.4 to 2.0 | 2.2 to 2.5 | 1.7 to 1.9 |
| One node's log writes fail | 2.1 to 2.7 | 1.3 to 2.1 | 1.5 to 1.8 |
| 150 ms of network delay on one node | 1.3 to 1.7 | 1.9 to 2.1 | 1.0 to 1.4 |
| 64 busy loops on four nodes for 5 s | 7.7 to 10.9 | 6.4 to 9.1 | |

5 s after the last event, the p99 was within twice the calm one again. That event raises the p99 of the whole run to **0.8 to 3.3 s** (target: twice the calm one).

Ten further runs also delayed a sixth of the store's keys by 10 s, and the slowest commit of the first five took 1.2 to 21 s. Half of their 60 generators reported, all without a failure or violation.
In one run **commits timed out**, for an unknown reason.

[The journal](stability.md) compares release 0.2.0, which did not recover from the first crash, and has runs at 40,000 commits/s.

## Tenant isolation

[Flow control](../core/varve-server/README.md#overload) describes how databases share a node. These are three runs of `bin/varve bench isolation --warmup 10s --duration 132s` on a 32-core machine:
one shard at today's rate (scaled: small neighbor blocks), default heaps, and 4.5 s for each flood. The neighbors' undisturbed p99 was 63 to 65 ms, and the target
ratio is 1.5. No neighbor's request and no health check failed, and verification found no violation.

| `--floods` | One tenant sends | Neighbors' p99 ratio in each run | That tenant gets, in the first run |
|---|---|---|---|
| `contention` | 5,000 contending expected-version commits/s | 0.93, 1.01, 1.05 | One winner for each version, 24 a second |
| `commits` | 40,000 commits/s of 1 KiB | 1.25, 1.16, 1.36 † | All of them, p50 55 ms |
| `blocks` | 2,000 commits/s of 64 KiB | 0.94, 0.98, 1.03 † | p50 87 ms |
| `mixed_blocks` | 200 commits/s of 64 KiB to 4 MiB | 1.05, 1.34, 1.26 | p50 117 ms |
| `incompressible_blocks` | Commits and reads of 4 MiB of random bytes | 0.93, 0.95, 1.00 | 10 a second |
| `compressible_blocks` | Blocks that expand from 2 KB to 64 MiB | 0.98, 1.03, 1.13 | 22 a second |
| `large_commits` | Commits that add or remove 100,000 blocks | 1.16, 1.19, 1.26 | 1.6 s to add, 1.7 s to remove |
| `compactions` | Commits that replace 20,000 blocks | 1.22, 1.31, 1.31 | 0.5 s each. Its slowest append takes 0.56 s |
| `truncations` | Truncations of 1,000 tables with 256 KiB of metadata each | 0.98, 1.03, 1.10 | p50 46 ms |
| `listings` | 500 concurrent listings of 1,000 blocks | 1.04, 1.07, 1.08 | 820 a second |
| `dropped_tables` | Table listings after 100,000 drops | 1.00, 1.08, 1.11 | p50 0.3 s |
| `restores` | Block reads after 100,000 restores | 0.96, 0.97, 1.05 | 28,500 a second |
| `empty_changes` | 63 MiB of empty table changes, four at once | 0.99, 1.00, 1.14 | `INVALID_ARGUMENT` after 0.2 s |
| `idle_connections` | 4,200 idle HTTP connections | 0.93, 0.97, 0.98 | |
| `two_blocks` | `blocks`, from two tenants | 1.36, 1.40, 1.36 † | p50 87 ms |
| `listings_and_commits` | `listings`, and another tenant 20,000 commits/s | 1.07, 1.10, 1.14 † | All commits, p50 106 ms |
| `text_lists` | Typed blocks that hold one list as 60 MiB or 1 MiB of text | 1.00, 1.02, 1.18 | 1 a second, and the rest time out |
| `wide_rows` | Rows of 70,000 or 15,000 columns | 1.04, 1.04, 1.20 | 14 refusals a second |
| `sparse_rows` | 200,000 rows with one of 1,501 columns, which a policy compacts | 0.97, 1.08, 1.06 | p50 43 ms |
| `many_tables` | Appends to 1,000 tables, which a policy compacts | 1.08, 1.18, 1.11 | p50 63 ms |
| `database_searches` | 30 concurrent searches among 12,000 databases | 0.94, 1.05, 1.06 † | 24 a second, and the rest fail |

† Three separate runs of only these floods, with `--duration 36s`, in which the machine's host withheld at most 5 CPU seconds. Isolation needs spare CPU: in two of the full runs
the host withheld 399 and 495 CPU seconds, and each of these floods **missed the target** at least once, with ratios of up to 3.5.

## Typed appends

These are three alternating runs of each command on [one machine](#one-machine), with windows of 60 s. No commit failed or was uncertain, and verification found no violation.

| `bin/varve bench` | p50 ms | p99 ms in each run | USD per million commits | Node cores | Worker cores |
|---|---|---|---|---|---|
| `fleet` | 48 | 70.9, 69.7, 69.8 | 0.23 | 7.4 to 7.5 | 4.4 |
| `fleet --rows` | 49 to 50 | 74.5, 74.2, **117.8** | 0.28 | 9.6 to 9.8 | 9.3 to 9.6 |

The ratios are 1.05, 1.06 and **1.69** (target 1.15). The machine's host withheld 35 CPU seconds in the last run, and at most 7 in the others.

## Operations

One run of `bin/varve bench operations --warmup 12s --duration 120s` on a 32-core machine: `fleet` with TLS and tokens (scaled: small blocks). The commands and the backup's
simulator share that machine. The calm p99 was 71 ms, and the target ratio is 1.10. No request failed, and verification found no violation.

| Task | Duration, s | Commit p99 ratio |
|---|---|---|
| First backup of the cluster, 4.1 GB | 19 | **1.15** |
| Incremental backup after a kill, 3.3 GB | 19 | 1.03 |
| Backup and restore of one database, 62 MB | 7 and 15 | 1.03 and 0.99 |
| Restore of the cluster after the load, 7.1 GB | 12 | |
| `usage` | 1.8 | 1.01 |
| A status page on each node: slowest report and search | 0.3 and 0.5 | 1.03 |
| A commit of 100,000 blocks, logged as slow | | 1.08 |
| A policy with all four settings on every database | 2.2 to set | **1.18** |

In other runs, the p99 was **230 to 430 ms for up to 2 s** after that policy was set.

On a shared machine, without TLS or other load on the cluster, three runs of `usage` for 120,000 databases took 1.3 to 1.6 s. Under `--compact auto`, three tables there each got
100,000 one-row commits at 2,000 a second. `varve sql` then took 1.28, 0.82 and 1.21 s, which is 1.2 to 1.9 times as long as after `varve compact` (target 2).
These times include the JVM's start.

## Imports

Single runs of `bin/varve bench import --warmup 6s` on a 32-core machine. No request failed.

| Options | Import, s | Neighbors' p99 ratio (target 1.5) |
|---|---|---|
| `--duration 14s`: 2 GB | **3.01** (target 3) | 1.27 |
| `--duration 12s --imports 5000 --batches 10 --batch-size 4000` | 8.8 | **1.72** |

One Python process completed 1,991 of 2,000 offered appends a second, with a p99 of 128 and 140 ms, at 0.9 cores and with no failure or violation. Those are two runs of
`python python/benchmarks/appends.py` with windows of 8 and 12 s, which shared 4 cores of a busy machine with one node.

## Files

Six [test tables](column-encoding.md) take 0.13 to 1.07 times the space of their Parquet export. A [CSV import](csv.md) took 1.5 times
as long as with release 0.1.0, on 4 cores of a busy machine.

About 0.5 s of each command is start-up. JSON Lines is parsed on all cores, and a JSON array on one. `dev/peers/duckdb/compare [ROW_COUNT]...` compares whole commands with DuckDB on local Parquet.
