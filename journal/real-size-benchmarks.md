# Benchmarks with blocks of the real size

## The problem

The intended load has blocks of 64 KB to 4 MB, and `fleet` has almost none of that size. A profile of `fleet --block-size 65536` also showed four things that the benchmark hid:

- Its trace spans are unusually cheap to decompress: 30 µs for 64 KiB, against 459 µs for JSON lines, on a Xeon.
- It never expired a version, so it never paid for repacking.
- It left every key outside Varve's main directories out of the bill, to exclude its own reference requests. That also excluded the marker of R30, whose checks can become listings.
- It ran R30 against a simulator with Amazon's latencies, although R30 never runs on Amazon's default endpoint.

## The baseline

Commit `bdd47bc8` has the engine of release 0.4.0 and the new benchmarks. Compare later releases with it, alternately and with equal options. It differs from the release in two settings
only: the URI parameter `managed=true` and the node option `--index-cache-bytes`. Neither changes a default.

The machine was a fresh 32-core AMD EPYC virtual machine with 128 GiB and OpenJDK 17.0.15, which ran nothing else. Its host withheld 4 to 264 CPU seconds from each pair of runs.
The four modes alternated. Each run is `bin/varve bench fleet --block-size 65536 --rate 8000 --duration 60s`, with the default warm-up of 30 s and a random seed.

| Further options | p50 ms | p99 ms | Slowest, ms | One write, ms | USD/M | Node µs | Store bytes | Listings a commit |
|---|---|---|---|---|---|---|---|---|
| None | 73.0 | 119.0 | 172 | 104.1 | 1.284 | 891 | 2.260 | 0.003 |
| | 72.6 | 117.1 | 172 | 103.6 | 1.284 | 890 | 2.261 | 0.003 |
| | 72.8 | 117.6 | 166 | 103.6 | 1.284 | 890 | 2.260 | 0.003 |
| `--content json --precompressed` | 73.2 | 120.9 | 206 | 105.9 | 1.284 | 1,262 | 2.260 | 0.003 |
| | 73.5 | 119.5 | 184 | 108.3 | 1.279 | 1,313 | 2.260 | 0.003 |
| | 74.4 | 123.5 | 195 | 106.9 | 1.282 | 1,339 | 2.260 | 0.003 |
| `--custom-endpoint` | 99.8 | 145.7 | 211 | 106.4 | 2.399 | 943 | 2.279 | 0.195 |
| | 99.5 | 148.5 | 224 | 105.0 | 2.513 | 960 | 2.280 | 0.219 |
| | 102.1 | 151.2 | 225 | 106.7 | 2.480 | 1,020 | 2.280 | 0.212 |
| `--log-zones 3 --store-discards-bodies` | 20.7 | 44.1 | 87 | 104.7 | 1.502 | 1,099 | 4.173 | 0.003 |
| | 21.6 | 41.2 | 90 | 106.2 | 1.502 | 1,139 | 4.169 | 0.004 |
| | 20.7 | 35.6 | 71 | 106.7 | 1.503 | 1,096 | 4.176 | 0.004 |

No request failed or was uncertain, no shard changed its leader, and each run verified about 659,000 versions without a violation. The generator's lateness had a p99 of at most 2.8 ms,
and the simulator's overhead of at most 5.4 ms.

**The marker nearly doubles the bill.** The earlier benchmark reported 1.32 to 1.34 USD for the mode that now costs 2.40 to 2.51. About 1.05 USD of that is listings: after one slow read of the marker,
each check is a listing until the key rotates. `managed=true` is no gain. It only makes the benchmark run what a deployment on Amazon S3 has always run.

### `steady`

These are three runs of `bin/varve bench steady` with its defaults, on another machine of that type, whose host withheld 10 to 138 CPU seconds from each command. The last two rows are single runs with `--filter-cache-ratio 0 --keys 0 --no-control`.

| Run | p50 ms | p99 ms: small | Medium | Large | Read p99 ms | USD/M | Node µs | Store bytes | Growth | Store reads a commit | Lateness p99 ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 269 | 571 | 579 | 834 | 386 | 7.49 | 5,943 | 2.28 | 0.57 | 13.6 | 48 |
| Its control | 121 | 312 | 313 | 480 | | 3.91 | 3,091 | 2.09 | 0.80 | 5.2 | 8 |
| 2 | 239 | 463 | 463 | 669 | 324 | 7.81 | 6,087 | 2.29 | 0.56 | 14.3 | 33 |
| Its control | 121 | 312 | 309 | 500 | | 3.92 | 2,956 | 2.09 | 0.89 | 5.2 | 5 |
| 3 | 231 | 445 | 448 | 648 | 311 | 7.91 | 5,686 | 2.30 | 0.50 | 14.5 | 23 |
| Its control | 119 | 308 | 312 | 504 | | 3.89 | 2,929 | 2.09 | 0.76 | 5.1 | 5 |
| Default cache | 72 | 130 | 136 | 373 | 120 | 2.84 | 4,135 | 2.49 | 0.65 | 1.6 | 25 |
| That with `--rows` | 81 | 158 | 165 | 311 | 100 | 3.05 | 4,239 | 2.98 | 0.67 | 2.0 | 33 |

No request failed or was uncertain, and verification found no violation. Run 1 had two takeovers, and the control of run 2 had four. The keys' filters had 10.3 to 11.1 MiB, and each node's index cache 0.57 to 0.62 MiB.
In the runs with raw blocks, commits removed 0.93 to 0.94 blocks for each added one. Reads fetched 0.98 to 1.00 times the written bytes.

- **The small cache dominates.** Even the control has more than twice the p99 of the full load with the default cache.
- **The store is not flat yet.** It grew from about 16 to 22 GiB between the first and the last sixth of the window. At the end of the three runs, only half of the versions had expired, although the retention is 10 s.
  With the default cache, three quarters had. Whether deletion catches up in a longer run is unknown, so 2.3 store bytes is a lower bound. No run lasted longer than two minutes.
- **The workers are late.** With reads they used 8 to 10 cores, or 15 with typed rows, and were 23 to 48 ms late at the p99, against 5 to 8 ms in the control. So part of the ratio to the control is the generator's. The cause was not profiled.
- **`--rows` with the small cache has no result.** Its only run was stopped after 237 s, when the time for measurements ended, before it had reached verification.

### After the fixes of format version 3

The default slice on `edb14f9b`, alternating with the baseline, on a host that withheld much more CPU time. No run had a violation, and the two builds do not differ in the calm runs.

| Build | Withheld CPU seconds | p99 ms | Failed, uncertain | USD/M | Node µs |
|---|---|---|---|---|---|
| Baseline | 1,169 | Infinite | 30,328, 1,934 | 1.376 | 1,023 |
| New | 1,210 | 6,398 | 244, 0 | 1.321 | 963 |
| Baseline | 1,433 | Infinite | 91,729, 5,796 | 1.345 | 1,045 |
| New | 455 | 123.9 | 0, 0 | 1.285 | 1,016 |
| Baseline | 369 | 122.4 | 0, 0 | 1.286 | 1,011 |
| New | 361 | 124.3 | 0, 0 | 1.285 | 1,014 |

## Release 0.5.0 against the baseline

Each comparison alternated on a fresh machine of the same type. No commit or read failed, no commit was uncertain, and verification found no violation. Both builds precede the release's last fixes.

The slice, with a warm-up of 30 s and a window of 60 s. The host withheld at most 0.1% of the CPU time.

| Build | p50 ms | p99 ms | Slowest, ms | One write, ms | USD/M | Node µs | Store bytes | Live heap, MiB |
|---|---|---|---|---|---|---|---|---|
| Baseline | 73.5 | 121.1 | 185 | 104.1 | 1.283 | 926 | 2.260 | 603 |
| `bf6c56b9` | 68.0 | 107.0 | 168 | 105.9 | 0.997 | 665 | 2.253 | 615 |
| Baseline | 72.0 | 116.6 | 171 | 106.6 | 1.286 | 863 | 2.260 | 602 |
| `bf6c56b9` | 67.7 | 108.1 | 156 | 105.6 | 0.994 | 593 | 2.239 | 616 |
| Baseline | 72.3 | 119.4 | 217 | 106.8 | 1.284 | 890 | 2.260 | 609 |
| `bf6c56b9` | 67.6 | 106.6 | 165 | 106.2 | 0.996 | 614 | 2.233 | 623 |

`failover --warmup 20s --duration 30s`, in milliseconds. That window is half of what a final figure needs.

| Build | SIGTERM | SIGKILL | SIGSTOP | p50 | p99 | Slowest | Withheld CPU time |
|---|---|---|---|---|---|---|---|
| Baseline | 326 | 1,146 | 1,323 | 58 | 781 | 1,575 | 0.8% |
| `9e20338e` | 193 | 580 | 688 | 44 | 190 | 857 | 0.1% |
| Baseline | 290 | 1,926 | 1,388 | 56 | 1,399 | 2,589 | 0.1% |
| `9e20338e` | 103 | 782 | 731 | 43 | 371 | 969 | 0.1% |
| Baseline | 271 | 1,243 | 1,340 | 56 | 922 | 1,695 | 0.8% |
| `9e20338e` | 103 | 782 | 643 | 44 | 312 | 880 | 0.0% |

[An earlier build](failover-at-full-load.md#trace) stalled for 765 to 860 ms after SIGSTOP, with windows of 45 s, so the margin to the target of 750 is small.

These are single runs of `9e20338e` after a warm-up of 25 s, with no baseline beside them. They cannot show that a target is met.

| Load | Window | p50 ms | p99 ms | One write, ms | USD/M | Node µs | Store bytes |
|---|---|---|---|---|---|---|---|
| The slice, `--segment-bytes 2097152` | 20 s | 97.3 | 157.3 | 99.8 | 0.479 | 628 | 2.24 |
| The slice, `--log-zones 3 --store-discards-bodies` | 15 s | 21.5 | 38.9 | 105.2 | 1.275 | 877 | 4.20 |
| `fleet` with small blocks | 15 s | 36.1 | 61.1 | 104.3 | 0.226 | 203 | 4.94 |

Segments of 2 MiB cost less than the target of 0.65 USD, but exceed 1.4 times one write. A size between 1 and 2 MiB may meet both, and was not measured. Nor was JSON content.

## Decisions

**`managed=true` first needed exactly one endpoint,** because several are usually servers that an operator runs. A run at full size needs dozens of simulators, so it now covers
several, whose list and order are still checked. The parameter leaves the credentials alone, so that it cannot present a host's role to another server by accident.

**Precompressed blocks are still unique.** A prototype sent the same 61 blocks again and again, and the verifier could then not tell a duplicate from another commit. Two zstd frames in a row would be unique, but a block is
defined as one frame. So the generator puts a raw zstd block with a unique header before the compressed blocks of a template. Workers needed 3.6 to 3.9 cores for JSON that way, against 5.2 to 5.3 for spans that they compress.
Most bytes do repeat, which would flatter only a store or a node that deduplicates parts of blocks.

**The simulator discards bodies after 10 s, not at once.** Nodes read their own writes back, and workers read recent blocks. It never discards logs or indexes. The engine repeats a failed read, so the verifier
presents a discarded object as absent, and then accepts the error only if it names a key that the simulator answered with 410. A lost object is still a violation. The zonal runs read 5,500 to 6,100 samples, and skipped 6,900 to 7,500.
In this mode workers read only recent blocks, so the load has fewer reads from the store.

**`steady` shrinks the cache, because it cannot grow the filters.** A 4 GiB heap reserves 307 MiB for filters, and a key takes 2.5 bytes. Ten times that on three nodes is 3.9 billion keys.

| Option | Why not |
|---|---|
| A smaller heap | It also shrinks the memory for requests and blocks, and 128 MiB still needs 120 million keys |
| Writing index files directly | It ties the benchmark to one storage format, so it could not compare releases |
| A separate limit for the keys' filters | It would model the case best, but changes the engine of the baseline |
| Keys in other databases | Keys sort by database, so the load would touch few of those filters |

So `steady` commits 4 million keys to the load's own databases, measures their filters, and restarts the nodes with a smaller index cache. The ratio is right, but the cache is then too small for the databases' own entries too.
Run it with `--filter-cache-ratio 0` as well, to separate that effect from deletion and reads.

**Typed tables are truncated.** After a compaction, no worker knows the ids of its blocks. The verifier compares the sum of all rows' hashes with that of the commits since the last truncation. The first
version truncated tables that did not exist yet, which created them without a schema, and half of the appends failed.
