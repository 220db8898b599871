# Why databases share a log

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

**Choice.** A fixed number of shards, 32 by default. The saved writes pay for sending each segment twice, and
only a second attempt can bring a commit's p99 below that of one store write. The cost is that the databases
of a shard share its thread, its failovers and its queue, so admission is counted for each database.
