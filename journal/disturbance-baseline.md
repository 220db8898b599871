# Measuring a bad day

## Problem

Release 0.1.0 had a commit p99 of 68 ms on `fleet`, and `failover` showed stalls below a second. On eight real machines,
restarting one node still made commits wait 17 to 30 s, and a node with a slow link held the p99 at 830 ms. No benchmark
could show either: `failover` runs on 32 idle cores, where a new JVM compiles for free, and it has no slow node.

## What was built, and what was rejected

| Need | Rejected | Chosen |
|---|---|---|
| Little spare CPU | Restricting running nodes, as `overload` does. A restarted node would escape the limit | Each node starts under `taskset`, and all other processes get the remaining CPUs |
| A slow or narrow link | `tc netem`, which needs privileges. Proxies on store connections, which would need two threads for each of hundreds | Proxies shape RPCs. The simulator delays or queues the same node's store requests |
| A lost message | Dropping bytes in a proxy, which breaks the HTTP/2 connection, and a broken connection is noticed at once | The worker's transport drops one request or reply, and the commit is marked, so it has its own percentile |
| Reads that miss the cache | Random databases from the Zipf distribution, whose latest blocks are cached | A uniformly random earlier commit of the worker |
| Rate limits of `s3-rough` | One limit for the simulator, of which the reference writes would use 2,000 of 3,500 a second | A limit for each bucket |

## Release 0.1.0

These are single runs at a quarter of the load: 10,000 commits/s on 3,000 databases and 11 CPUs of a 32-core machine. Other
work kept its load average between 22 and 36, and ran on the nodes' CPUs too. They show that each case reproduces, and
no more: even the calm p99 of `disturbance --nodes 4 --cpus 2` was 1,256 ms. The rolling restart then stopped a node every 8 s.
That is less than a node on two CPUs needs to become ready, so it now uses the recovery time of 15 s.

| Event | Slowest commit, ms | Slowest read, ms | The node led no shard after |
|---|---|---|---|
| Crash | 3,394 | 2,370 | |
| Second crash | 26,296 | 4,751 | |
| Rolling restart | 3,334 | 4,147 | |
| Burst | 9,740 | 1,766 | |
| Network delay | 1,836 | 2,185 | never |
| Narrow link | 4,125 | 8,143 | 1.5 s, because its probes timed out |
| Busy CPUs | 6,193 | 2,441 | 6.9 s, likewise |
| Slow store | 3,715 | 2,994 | never |
| Failing log | 16,253 | 1,990 | never |

| `fleet` with | Result |
|---|---|
| No warm-up | p99 2,060 ms in the first 10 s, and 73 ms in the next. The generator itself was 1.3 s late: the workers are cold too |
| One message in 2,000 lost | Those 94 commits had a median of 2,146 ms |
| 2,500 uncached reads/s | Commit p99 73 ms, read p99 109 ms, 5.2 node cores |
| `s3-rough`, 8 shards | p99 371 ms, against 67 ms on `s3` |
