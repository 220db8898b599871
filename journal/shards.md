# Why databases share a log

This describes release 0.1.0. Shards now share [one stream for each node](log-streams.md).

**Problem.** 40,000 commits/s arrive over 12,000 databases with a Zipf distribution. The median database
commits about once a second, far less often than a store round trip, so a log of its own has nothing to batch.
At 5 USD per million writes, one write for each commit would cost about 520,000 USD a month.

**Options.** The real log writer in virtual time on the `s3` profile, by the method of
[write-policy.md](write-policy.md). One store write has a p99 of 104 ms.

| Option | p50 ms | p99 ms | Writes a commit | USD a month | Takeovers when one of 3 nodes dies |
|---|---|---|---|---|---|
| A log for each database, serial | 51 | 192 | 0.658 | 341,000 | 4,000 |
| A log for each database, hedged | 41 | 76 | 1.738 | 901,000 | 4,000 |
| 32 logs, serial | 73 | 217 | 0.017 | 9,000 | 11 |
| 32 logs, hedged | 47 | 76 | 0.190 | 98,000 | 11 |

At the same p99, sharing costs 6 ms at the median and saves eight ninths of the writes.

**Real processes** agree. One shard's share of `fleet`, 1,250 commits/s on 375 databases, ran on one shard and on 1,024,
where seven databases in ten have a log of their own. One run each, by the [same method](write-policy.md#method).

| Option | p50 ms | p99 ms | Writes a commit | USD per million commits | Node cores |
|---|---|---|---|---|---|
| 1,024 logs, serial | 52 | 163 | 0.993 | 5.75 | 1.48 |
| 1,024 logs, hedged | 40 | 68 | 2.295 | 13.24 | 2.10 |
| One log, serial | 78 | 181 | 0.017 | 0.13 | 0.74 |
| One log, hedged | 45 | 68 | 0.183 | 1.02 | 0.94 |

Sharing costs 5 ms at the median and divides the bill by 13. Unlike the model, these figures include each log's checkpoints.

**Choice.** A fixed number of shards, 32 by default. The saved writes pay for sending copies of each segment, and
only a second attempt can bring a commit's p99 below that of one store write. The cost is that the databases
of a shard share its thread, its failovers and its queue, so admission is counted for each database.
