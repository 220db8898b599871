# How an import is pipelined

**Problem.** 2 GB in 500 batches should take at most 4 s on the `s3` profile. One batch takes about 0.2 s: 135 ms
for its upload and 50 ms for its journal entry, plus compression and transfer. One at a time, that is 100 s.

**Choice.** The client compresses batches on all cores and keeps up to 256 MiB in flight, in a budget that its
transactions share. The leader accepts batches in any order. With 64 batches in flight the bound is about 1.6 s,
plus 0.4 s to begin, fill the pipeline and commit.

At first a batch held its uncompressed size in the budget until it was answered. The suspects were the single
connection and the copy of each block, but no thread on the path was above 50%. The window was the limit: the
benchmark's blocks compress 2:1, so only 32 batches were in flight.

`varve bench import --warmup 8s --duration 8s`: 2 GB stored (4 GB uncompressed), beside 4,000 commits/s of other
tenants, on an otherwise idle 32-core AMD EPYC, three alternating runs.

| A batch in flight counts as | Import, s | Last to first tenth | Others' p99, during to before |
|---|---|---|---|
| Its uncompressed size | 4.59, 4.49, 4.39 | 0.49, 0.60, 0.51 | 1.03, 1.02, 1.04 |
| Its compressed size | 3.14, 3.12, 3.12 | 0.15, 0.42, 0.38 | 1.01, 1.08, 1.02 |

The rest of the distance to 2 s was not investigated. All batches use one connection to one node.

The first tenth includes filling the pipeline, which flatters the ratio, so the benchmark prints every tenth. For
2 GB in 5,000 batches, on a busy machine (load average 97), they took 1.59, 0.30, 0.41, 0.31, 0.48, 0.29, 0.34, 0.26,
0.30 and 0.27 s, and the import 4.8 s. After a warm-up import of the same size, the first tenth took 0.58 s and the
others 0.18 to 0.35 s (load average 20), so cold JVMs are not the whole cause. The benchmark also compares the last tenth with the second.

## Under faults

`varve bench import --imports 5000 --batches 10 --batch-size 4000 --faults`, with nodes at default settings on a busy
machine. All 5,000 transactions are open at once, pairs stage equal bytes, and each rolls back once. One of five owner
processes and each of three nodes get SIGKILL. 5% of writes and 20% of deletes land up to 90 s late.

| Late requests apply to | Committed, killed, failed | Imports took | Orphans when they ended | None left after | Missing blocks |
|---|---|---|---|---|---|
| Block objects | 4,000, 1,000, 0 | 15 s | 10,294 | 142 s | 0 |
| Also the log, the index and roots (5,696 requests) | 4,000, 1,000, 0 | 18 s | 9,351 | 136 s | 0 |

## Neighbors of 5,000 concurrent imports

Other tenants' p99 rises when 5,000 imports start at once. The guess was that thousands of small uploads each open a store
connection and delay log writes. Limiting a node to 256 staged batches in progress did not confirm it: three alternating runs gave
ratios of 1.42, 1.45 and 5.9 with the limit, and 1.45, 1.96 and 4.3 without. The limit was not kept. Only the two runs in which
the host withheld under 2% of the CPU time were both below 1.5; the cause of the others is not established.
