# The shard count for 900 TB

The count is fixed when a store is created. With 300 hosts and about 100 leaders, 256 shards leave each leader only two or three, so more might balance better.

## What more shards cost

Eight nodes in virtual time, with 1,500 commits/s on 12,000 databases, for 30 s. Each row is one seed. The writes of the log, about 1,400 a second, do not depend on the count.

| Shards | Other writes and listings a second | Other reads a second | USD a month for them | Slowest commit of a crash |
|---|---|---|---|---|
| 256 | 106 | 266 | 1,600 | 177 ms |
| 1,024 | 415 | 950 | 6,400 | 151 ms |
| 2,048 | 784 | 1,241 | 11,400 | 130 ms |

They are the checkpoints, which are more frequent at a higher rate. The model charges no CPU time here, so it does not show what more takeovers cost.

## What they gain

This is a calculation: the rates of `fleet` at 40,000 commits/s, hashed to shards, and the heaviest first dealt to 100 leaders. It is the mean of 20 hashes.

| Shards | Busiest shard, commits/s | Shards above a leader's mean of 400 | 86th lightest leader against the lightest |
|---|---|---|---|
| 256 | 2,176 | 10 | 1.15 |
| 1,024 | 2,032 | 6.7 | 1.02 |
| 2,048 | 2,012 | 6.2 | 1.00 |

Six databases exceed that mean alone, and no count splits them. The rest already balances within the planner's tolerance of 15%.

## Choice

**The default stays 256.** At 900 TB of 64 KiB blocks, a shard has 54 million blocks, which is half of the advised limit. Four times as many shards would add about 5% to the bill of the full load, and far more to that of a small cluster.
Ten times the rate needs over 320 shards by the sizing guide, so choose 1,024 for that.
