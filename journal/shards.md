# Why databases share a log

**Problem.** 40,000 commits/s arrive over 12,000 databases with a Zipf distribution. The median database
commits about once a second, far less often than a store round trip, so a log of its own has nothing to batch.
At 5 USD per million writes, one write for each commit would cost about 520,000 USD a month.

**Options.**

| Option | Store writes a commit (arithmetic, not measured) | Failover work |
|---|---|---|
| A log for each database | Close to 1 for all but the busiest databases | One takeover for each database |
| One log | 100 segments/s: 0.0025 | One takeover, but one thread and one prefix carry everything |
| 32 logs | 3,200 segments/s: 0.08, or 0.16 if each is sent twice | About 11 takeovers when one of 3 nodes dies |

**Choice.** A fixed number of shards, 32 by default. The saved writes pay for sending each segment twice, and
only a second attempt can bring a commit's p99 below that of one store write. The cost is that the databases
of a shard share its thread, its failovers and its queue, so admission is counted for each database.
