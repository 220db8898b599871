# The latency and the bill of a 64 KiB commit

## Problem

The slice, `fleet --block-size 65536 --rate 8000`, had a p99 of 117 to 119 ms and cost 1.28 USD per million commits ([baseline](real-size-benchmarks.md)).
The targets were 1.1 times one write, which is about 115 ms, for 1.05 USD, and 0.65 USD at 1.4 times by an option. Larger segments alone meet the bill and miss the p99.

One node also stopped at 8,500 commits/s with idle cores, because its write window could not exceed 64 MiB.

## What the store allows

A node cuts a segment every 3 to 4 ms, and a commit waits for all earlier ones. So its p99 is about the 99.8th percentile of a segment's time.
Copies would hide that tail, but each costs the payload's bytes again. That leaves hedges for about a fifth of the segments, and [read-backs](read-backs.md).

A Monte Carlo model drew each segment's requests from the `s3` profile, and took the order of slots into account. A random search chose the times of the reads and hedges for a
given number of writes. It has no CPU time. One write has a p99 of 104 ms.

| Segment | Read-back | Writes | Reads | p50 ms | p99 ms |
|---|---|---|---|---|---|
| 544 KiB | GET of the suffix | 1.22 | 1.7 | 68 | 102 |
| | HEAD | 1.24 | 1.3 | 62 | 94 |
| | HEAD | 1.10 | 0.9 | 62 | 104 |
| **672 KiB** | **HEAD** | **1.24** | **1.4** | **62** | **98** |
| | HEAD | 1.40 | 1.9 | 62 | 91 |
| 1,056 KiB | HEAD | 1.23 | 1.8 | 67 | 111 |
| | HEAD, two copies at once | 2.09 | 2.4 | 52 | 80 |
| 1,568 KiB | HEAD | 1.23 | 1.6 | 79 | 127 |
| 544 KiB, if writes become visible only in their last tenth | GET | 1.23 | 0.6 | 78 | 133 |
| | HEAD | 1.24 | 0.4 | 78 | 131 |

The engine's own schedule had about 111 ms in virtual time. Two changes close the gap, and each is worth 8 to 9 ms.

- **The schedule.** The old reads took the keys in turn, at growing intervals. After a miss and its hedge, the best schedule waits for three quarters of the first delay, and then reads
  both keys often. A second miss starts a third copy at once, and not after another whole delay.
- **HEAD.** It takes 10 ms where a GET takes 25. With `x-amz-checksum-mode`, its reply has the CRC-32C that the write declared.

Two copies of 1 MiB would give the lowest p99 for 0.71 USD, but send 3.1 bytes for each payload byte, and a leader's link is its first limit. They were not built.

**A store that makes writes visible late gains nothing from either change,** as the last rows show. The simulator's `s3` profile applies a write at a uniformly random instant, and nothing here
shows what Amazon S3 does. On a late store, the p99 is about 1.27 times one write.

### Why a HEAD settles a write

R1 accepts a read that shows whose object a key holds. Only a stream's writer puts segments into its slots, so the only competitor is a seal, which is smaller than any segment.
The size alone would therefore decide. But a gateway's error page could have that size, and a HEAD has no body that shows it, so the checksum must match too.
Roots and records can compete at equal sizes, and keep comparing bytes. If a store reports no checksum, the process goes back to GET. The rule mutation
"Any object that a HEAD finds confirms a segment" is detected.

## Segment size

`WritePolicyModel` with the final code, on the slice's load, for 15 virtual seconds each. Its p99 varies by about 3 ms between runs. The bill is that of the segments and their read-backs.

| `--segment-bytes` | p50 ms | p99 ms | USD per million |
|---|---|---|---|
| 512 KiB | 61 | 103 | 0.82 |
| **640 KiB, the default** | 64 | 99 | 0.66 |
| 640 KiB, on a store without checksums | 70 | 112 | 0.69 |
| 1 MiB | 70 | 117 | 0.43 |
| 1.25 MiB | 73 | 125 | 0.37 |
| 2 MiB | 82 | 147 | 0.31 |

Below 640 KiB, more segments to wait for cancel the gain of shorter writes. Above 1.25 MiB, the timer cuts most segments at this load.

Small blocks gained as well: `fleet` has 30 and 52 ms in the model, against [about 42 and 62](log-streams.md#segment-size). Its reads rose, so its segments grew from 320 to 400 KiB to keep the bill.

## The rest of the bill

The simulator's counters during a run of one node with a third of the slice, with packs of 8 MiB:

| Requests | For each commit | USD per million |
|---|---|---|
| Segments | 0.100 | 0.50 |
| Their hedges | 0.023 | 0.12 |
| Read-backs | 0.134 | 0.05 |
| Packs | 0.016 | 0.08 |
| Checkpoints: index files, roots and revision records | 0.011 | 0.06 |
| The stream record's swaps | 0.003 | 0.01 |
| The workers' reads, and the checks of leadership for them | 0.054 | 0.02 |

Nothing in it buys nothing. Checkpoints bound a takeover's walk, and their number follows the shards and not the load. Without hedges, the p99 of an earlier prototype was 267 ms.

## Real processes

Single runs on an idle 32-core AMD EPYC virtual machine with JDK 17, with windows of 15 s and `--store-discards-bodies`, while packs still had 2 MiB. None had a failed commit or a violation.

| Load | p50 ms | p99 ms | One write, ms | USD per million |
|---|---|---|---|---|
| The slice | 68 | 106 | 106 | 1.11 |
| 12,000 commits/s on one node, precompressed | 95 | 153 | 104 | 0.98 |
| 18,000 commits/s on three nodes | 92 | 161 | 116 | 0.97 |

With packs of 8 MiB and `--segment-bytes 1048576`, one run of the slice had a p50 of 76 ms and a p99 of 120 ms, against 107 for one write. It verified only one database.
It cost **0.77 USD, which misses the option's target of 0.65**. I had expected 0.61: the three nodes sent 0.053 writes a commit besides their segments, and the single node above 0.030.
The cause is not known. By the model's differences, 2 MiB would just reach both limits, at about 0.65 USD and 150 ms.

Timers in the slice's middle node gave these shares, for the first commit of each segment:

| Until | p50 ms | p99 ms |
|---|---|---|
| The cut | 3 | 7 |
| The segment is confirmed, from its cut | 50 | 93 |
| All earlier ones are too, from its cut | 63 | 102 |
| The same, from the commit's decision | 66 | 106 |

## The write window

It may now grow to a quarter of the memory pool, which is 512 MiB with the default heap, and to 512 segments. It still holds only what the store accepts in a second.

## What failed

- **Dense rounds.** The first version spaced its rounds by the first read's delay alone. With three copies on `s3-wide` that delay is short, so all four rounds
  started before any reply, and `hot` sent 0.66 reads a commit. A floor of a quarter of a write's latency gave 0.36, with the same p99.
- **Reading all keys under pressure** lengthened the slowest commits of an overloaded node: 3 of 24 seeds of `OverloadTest` exceeded a limit, against none of 48 before.
  A round now reads one key while the [budget](speculation.md) is reduced, and 1 of 24 does.
- **More tuning gained nothing.** Six rounds, a later timer for hedges, and 18% of misses in place of 21% were all within the noise.
