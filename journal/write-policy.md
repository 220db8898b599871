# Serial, pipelined and hedged log writes

**Problem.** A commit needs one store write, whose p99 is 104 ms on the `s3` profile. The target is 0.9 times
that, with at most 0.2 writes a commit. A segment is durable only when all earlier ones are, so a commit waits
for the slowest of the segments in flight.

**Roofline.** One round trip. The fastest of two independent writes has a p99 near 60 ms, and the wait for
the cut and for earlier segments comes on top. The budget of 0.2 allows each of 32 shards 250 writes a second,
to be divided between frequent segments and copies of each.

## Method

**Virtual time.** `WritePolicyModel` in `varve-bench`'s tests drives the real `LogWriter` and `HedgePolicy` with the
simulator's latency distributions. It has no CPU time, RPC or checkpoints, so its figures are lower bounds. Each is one
run, of 15 or 21 virtual seconds for the `fleet` load. Unhedged p99s vary by about 10% between runs.

**Real processes.** Commit c7711e3 has the switches and the script, `journal/experiments/compare-designs`. The variants of
a comparison ran side by side, each with its own simulator, for 24 s after 12 s of warm-up. `fleet` is scaled to an eighth
with the same load on each shard: 5,000 commits/s, 1,500 databases, 4 shards and one node. The 32-vCPU AMD EPYC virtual
machine (JDK 17) ran other work at a lower priority, with load averages of 30 to 60. Simulator overhead p99 was 2 to 6 ms.
Every run passed verification.

Cells are p50 / p99 in ms.

## The three policies on real processes

| Store | One write | Serial | Pipelined | Copies | Copies and [read-backs](read-backs.md) |
|---|---|---|---|---|---|
| `s3` | 42 / 106 | 81 / 203 | 59 / 296 | 52 / 82, 50 / 82 | **44 / 70, 43 / 68** |
| 2.5 times the latency | 102 / 261 | 198 / 407 | 151 / 665 | 126 / 191 | **102 / 157** |
| 3 times slower for 200 ms, every 4 s on average | 43 / 166 to 190 | 83 / 265 | 62 / 490 | 53 / 158 | **47 / 138** |
| `express` | 7 / 28 | 14 / 71 | 14 / 59 | 14 / 27 | **12 / 25** |
| Writes a commit on `s3` | | 0.017 | 0.061 | 0.180 | 0.180 |
| USD per million commits | | 0.12 | 0.35 | 0.96 | 1.00 |
| Bytes sent per payload byte | | 1.32 | 1.32 | 3.62 | 3.61 |
| Node cores | | 1.19 | 1.25 | 1.32 | 1.40 |

Pipelining alone improves the median and, except on `express`, worsens p99. Hedging is best on every store.

## The three policies in virtual time

This and the following sections predate read-backs. The load is `fleet`.

| Store | One write, p99 | Serial | Pipelined | Hedged |
|---|---|---|---|---|
| `s3` | 104 | 73 / 217 | 54 / 258 | **47 / 76** |
| `s3`, 2.5 times the latency | 261 | 187 / 433 | 142 / 639 | 124 / 200 |
| `s3`, all writes 3 times slower for 200 ms in every 4.2 s | 172 | 75 / 265 | 56 / 334 | 49 / 154 |
| `s3`, every overlapping write to a key answered 409 | 104 | 73 / 216 | 54 / 262 | 67 / 211 |
| `s3-wide` | 120 | 54 / 162 | 49 / 163 | 31 / 68 |
| `express` | 24 | 10 / 69 | 10 / 64 | 9 / 14 |
| Writes a commit on `s3` | | 0.017 | 0.063 | 0.190 |
| Bytes sent per payload byte | | 1.15 | 1.15 | 3.45 |

Pipelining alone gains 19 ms at the median and loses 40 at p99. Copies gain the rest. Correlated slowness
removes most of their advantage over one write, but not over the other policies. Serial and pipelined remain
behind `--write-policy`, for operators who value the bill or the bandwidth more.

## Dividing the budget

| Copies | Segments per median latency | `fleet` on `s3` | Writes a commit | `hot` on `s3-wide` |
|---|---|---|---|---|
| 2 | 2 | 52 / 89 | 0.076 | 35 / 83 |
| 2 | 3 | 49 / 84 | 0.116 | 35 / 85 |
| 2 (the baseline) | 4 | 47 / 81 | 0.156 | 36 / 84 |
| 2, and a third at the 70th percentile | 4 | 48 / 82 | 0.171 | 36 / 80 |
| 3 | 2 | 51 / 83 | 0.114 | 32 / 69 |
| 3 | 3.3 | 47 / 76 | 0.191 | 31 / 68 |

I expected more frequent segments to matter most. They shorten the wait for the cut but add segments to wait
for, and on the wide distribution they gain nothing. The third copy is sent only where at least 5 commits
share a segment, and copies of all shards stay within 128 MiB/s a node.

A floor of 12.5 ms between pipelined cuts keeps the bill from growing on faster stores: 0.263 to 0.195 writes
a commit on `s3-wide`, for 1 ms of p99. At first it raised the median on `express` from 6.9 to 12.5 ms, because
commits waited for the timer with nothing in flight. Cutting as soon as the pipeline drains gives 9.2 ms, at
0.39 writes a commit instead of 0.93.

## Large blocks

At 64 KiB a commit, the limit of 1.3 bytes per payload byte excludes copies. A second attempt starts at the
80th percentile of the latency observed for that size. For 2,000 commits/s on one database:

| Segment cut at | `s3` | `s3-wide` | Writes a commit |
|---|---|---|---|
| 1 MiB (the baseline) | 88 / 172 | 51 / 111 | 0.075 |
| **512 KiB** | 76 / 147 | 59 / 116 | 0.150 |
| 256 KiB | 74 / 139 | 68 / 124 | 0.300 |
| 128 KiB | 15,000 / 18,000 | 76 / 130 | 0.595 on `s3-wide` |

The last row was a defect. At the limit of 64 segments in flight, the open segment grew, its write took longer,
and the next grew more. Full segments now have a limit of 500, which admission reaches first.

## When overlapping writes get 409

A same-key hedge then cannot win. The policy notices from the replies and sends only one in 64, as a probe. At first it also
cut one segment per latency, which turned 261 ms into the 211 ms above. Now each copy gets [a key of its own](slot-keys.md).
