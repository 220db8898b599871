# Serial, pipelined and hedged log writes

**Problem.** A commit needs one store write, whose p99 is 104 ms on the `s3` profile. The target is 0.9 times
that, with at most 0.2 writes a commit. A segment is durable only when all earlier ones are, so a commit waits
for the slowest of the segments in flight.

**Roofline.** One round trip. The fastest of two independent writes has a p99 near 60 ms, and the wait for
the cut and for earlier segments comes on top. The budget of 0.2 allows each of 32 shards 250 writes a second,
to be divided between frequent segments and copies of each.

**Method.** `WritePolicyModel` in `varve-bench`'s tests drives the real `LogWriter` and `HedgePolicy` in
virtual time with the simulator's latency distributions. It has no CPU time, RPC or checkpoints, so its figures
are lower bounds; docs/performance.md has those of real processes. Each figure is one run, of 21 virtual
seconds for the `fleet` load. Unhedged p99s vary by about 10% between runs. Cells are p50 / p99 in ms.

## The three policies, `fleet` load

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
78th percentile of the latency observed for that size. For 2,000 commits/s on one database, hedging at the 80th:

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
