# All commits stalled for seconds, 3 s after a failover

Found by `bench failover`, in a comparison with release 0.3.0.

## Symptom

At 40,000 commits/s, `failover --duration 24s --warmup 20s` had recovered from its SIGKILL after 2 s. A second later, most commits began to wait for 6 to 10 s. None failed.
One earlier run of the default `failover` had a p99 of 7.2 s, probably for this reason. It has no time series, and that schedule was not run again.

## Cause

A new leader rebuilds each shard's open pack from the log before its first checkpoint. Since [memory is bounded](bug-unbounded-memory.md), each rebuild reserves three times its pack.
Together they took all free bytes of the pool, and without free bytes every mutation of the node waits. They also held them for long: each section needed a request of its own,
those requests delayed the checkpoints of all other shards, and a rebuild that had started without memory pressure never became faster.

The suspected causes were wrong. Listings no longer delay a takeover. In virtual time, the client's window recovered within a second from a takeover that was delayed by 1.2 s, on both releases.

## Fix

- Maintenance holds no more of the pool than stays free.
- `RangeReadQueue` gives rebuilds at most half of the background requests, and merges their waiting reads of one segment. If a merged read fails, a single one decides.
- A running rebuild checks the memory pressure every 250 ms, and then requests all its sections.

The three were not measured separately.

## Test

`PackRebuildTest`, `RangeReadQueueTest` and `MemoryQueueTest.maintenanceLeavesFreeBytesToTheMemoryTables`. In the first, the fourth second after the crash had a p99 of 2,819 ms before the fix, and 72 ms after it.

The benchmark ran alternately with 0.3.0 on 32 cores. In the runs with a star, the host withheld over 0.8 cores.

| Build | Write stall after SIGKILL, ms | p99 of all commits, ms | Slowest commit, ms |
|---|---|---|---|
| Before | 7,488\*, 7,090, 8,284 | 8,004\*, 7,565, 8,204 | 10,084\*, 9,355, 10,412 |
| 0.3.0, beside it | 1,307\*, 1,149, 465 | 891\*, 724, 280 | 1,848\*, 1,385, 902 |
| After | 1,649\*, 1,547, 1,565 | 1,444\*, 1,149, 1,116 | 2,454\*, 2,109, 2,050 |
| 0.3.0, beside it | 1,483\*, 1,250, 1,156 | 1,251\*, 810, 748 | 2,312\*, 1,622, 1,371 |

In the first run after the fix, the p99 still reached 2.4 s during the rebuilds, with a median of 0.3 s. In the others it stayed below 0.4 s. The takeover itself [remains slower](bug-slower-recovery-from-crash.md).

## Cost

Merges, purges and repacking have half of their former memory, so fewer run at once. Merged reads hold up to 32 MiB outside the pool, or [less with a small heap](bug-fixed-buffers-exceed-small-heap.md). A failing read of a rebuild is made twice. None of these was measured.
