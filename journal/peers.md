# Measuring peers fairly

A comparison is worthless if the peer is untuned or our driver limits it. Both peers use Varve's own generator, get the
same compressed bytes, and acknowledge only durable writes.

Figures are single runs of 20 s after 5 s of warm-up, each with its own simulator, on a shared 32-vCPU AMD EPYC virtual
machine with JDK 17. Several values in a cell are separate runs. One batch, started while other work saturated the
machine (generator lateness p99 of 12 to 1,683 ms), was discarded.

## SlateDB 0.12.1

Its Java binding could not be resolved from Maven Central. The driver calls the native library of the official npm
package through JNA, because the Node binding runs on one thread. All rows have `l0_max_ssts` 1024.

| Profile, load | `flush_interval` | `l0_sst_size_bytes` | p50 ms | p99 ms |
|---|---|---|---|---|
| `s3-wide`, 2,000/s of 1 KiB | **1 ms** | **16 MiB** | 58 to 61 | 165, 173, 178, 238, 321 |
| | 5 ms | 16 MiB | 59 to 64 | 153, 194, 211, 249 |
| | 100 ms | 16 MiB | 89, 91 | 171, 238 |
| | 1 ms | 4 MiB | 58 | 180 |
| `s3-wide`, 20,000/s of 1 KiB | **1 ms** | **16 MiB** | 93 to 99 | 291, 322, 346 |
| `s3-wide`, 2,000/s of 64 KiB | **1 ms** | **16 MiB** | 85, 86 | 228, 244 |
| | 1 ms | 4 MiB | 92 | 8,389 |
| | 1 ms | 64 MiB | 100 | 866 |
| `s3`, 2,000/s of 1 KiB | **1 ms** | **16 MiB** | 75 | 177 |
| `s3`, 2,000/s of 64 KiB | **1 ms** | **16 MiB** | not sustained | 387 commits/s |

The bold settings are the driver's defaults. 1 ms and 5 ms are indistinguishable; 16 MiB is best for large blocks.

- **One run's p99 is noisy.** SlateDB makes about 500 log writes in 20 s, so its five slowest decide p99. Compare medians
  of several runs, or use `--duration 120s`.
- **It cannot sustain 64 KiB at 2,000/s on `s3`.** It made 38 ever larger writes in 25 s. That fits one log write in
  flight, which at 25 ms/MiB carries 40 of the 125 MiB/s offered. Compare latency at that size on `s3-wide`.

### Is the binding the bottleneck?

With G1, generator lateness p99 was 52 to 55 ms at 20,000/s, probably from JNA's cleaner references. ZGC cut it to 1 ms,
so peer processes use ZGC. The driver also reports how long each put was ready to proceed but waited for the binding:

| Profile, rate | Commit p50, p99 ms | Binding delay p50, p99 ms |
|---|---|---|
| `none`, 2,000/s | 2.6, 48 | 0.2, 2.6 |
| `s3-wide`, 2,000/s | 59, 238 | 0.7, 4.4 |
| `s3-wide`, 20,000/s | 93, 346 | 6.0, 28 |

The binding costs about 2% at 2,000/s and up to 8% at 20,000/s. The 48 ms tail without store latency is unexplained. It
remains with 256 MiB tables, and a tail also appears on SlateDB's in-memory store, so neither flushes nor the simulator
explain it. First-touch page faults are a suspect: the library's native heap, unlike a node's, is not touched beforehand.

## Iceberg 1.12.0

Independent writers of one table conflict on every commit, so measuring them would only measure retries. The driver does
what streaming sinks do: 512 threads upload data files, and one committer puts all waiting files into one fast append.
The catalog pointer is in memory, which saves Iceberg a round trip, and the metadata keeps one previous version.

| `s3-wide`, 1 KiB | Commits/s | p50 ms | p99 ms |
|---|---|---|---|
| 500/s | 501 | 358 | 572 |
| 2,000/s | 1,998 | 341 | 586 |

## A second check

Three properties of the benchmark worked against the peers. All are fixed.

| Defect | Before | After |
|---|---|---|
| The peer had a worker's heap of about 250 MiB; now it has a node's 4 GiB | Iceberg on `s3` ran out of memory, or had a p99 of 6,795 ms | 601 ms |
| One thread made all of SlateDB's native calls; now four do | Generator lateness p99 of 6 s at 20,000/s | 1 ms |
| Varve's run used up the simulator's preallocated memory | Only the peer's writes met new pages | Not measured alone |

No further setting clearly helped SlateDB at 64 KiB on `s3-wide`. In single runs of 15 s, p50 / p99 was 96 / 251 ms with
the driver's defaults, 102 / 333 without the compactor, 106 / 912 with `l0_flush_parallelism` 16, and 106 / 233 with a
`malloc` that returns no memory to the kernel.

Tuning has little left to gain at 2,000 puts/s of 1 KiB. Any log with one unhedged write in flight has a p99 of about
187 ms on `s3` and 174 ms on `s3-wide` ([virtual time](write-policy.md#method), 200 s), and SlateDB's better runs are there.
At 20,000/s the binding still adds 28 to 108 ms at p99, so at that rate those two figures are the fairer comparison.

## Packaging

A `provided` dependency would keep the peers out of the release, but every build would download them. They are modules of
the Maven profile `peers` instead, built by `peers/build` on first use and added to one child process's class path.

## Release 0.5.0

Three runs of `blocks --block-size 65536 --peer slatedb --store-profile s3-wide --warmup 15s --duration 60s` on bec8f841 and 32 idle cores had a p50 of 43 to 44 ms, against SlateDB's 83 to 87.
The p99 was 0.72 to 0.73 times one write's, so [its ratio to SlateDB's](../docs/performance.md#beside-slatedb) depends mostly on that peer's spread. A million commits cost 0.97 USD, against 0.10.
