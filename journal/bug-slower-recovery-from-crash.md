# A crash stalls commits for longer than in 0.3.0

Found by `bench disturbance`, in the comparison that followed the [majority rule](bug-isolated-node-takes-shards.md#cost). It is explained in part, and **not fixed**.

## Symptom

Three nodes, the simulator and the workers shared six cores of a busy machine, at 500 commits/s on 1,500 databases. The releases ran alternately. No call failed.

| Build | Calm p99, ms | Crash: p99, ms | Slowest commit, ms | Recovery, s |
|---|---|---|---|---|
| 0.3.0 | 69, 67, 66 | 119, 156, 123 | 574, 600, 644 | 16, 16.5, 0.5 |
| With a full listing at each takeover | 70, 66 | 302, 250 | 892, 942 | 17.5, 16.5 |
| The same, without that listing (an experiment) | 70 | 293 | 888 | 23 |
| With [smaller batches](bug-loosened-latency-tests.md#requests-to-empty-slots), and the server marker (R30) | 106, 102 | 237, 536 | 931, 1,055 | 1, 13 |
| The same, with sampled reads for a long listing | 109 | 342 | 1,036 | 25 |

## The late recovery

It is no failure to recover, and 0.3.0 has it too. In each time series that was inspected, the crash's stall ended within 1.2 s. The restarted node then warms up on the shared cores, and receives its shards from about 13 s on.
Each handover delays a few commits to between 140 and 250 ms. At this rate, three such commits raise the p99 of a half second above twice the calm one, which is the benchmark's definition.

## The longer stall

In one trace, the seals were complete after 133 ms and the listing after 416 ms. In the run without a listing, the seals took over 300 ms; a second batch of 48 slots is the probable cause.
Both were then shortened. But R30 added a read to each write of a store with an `endpoint`, and the calm median rose from 43 to 72 ms in the same builds. A takeover and the first commit are at least four writes in sequence.
These changes were not measured separately, and the last row is a single run. The majority rule was not isolated again.

## At 40,000 commits a second

On an idle machine, `failover --duration 24s --warmup 20s` stalled for 7.8 to 11.8 s after its SIGKILL, against 1.2 to 1.4 s on 0.3.0, in three runs each. That build had R30 and still waited for
whole listings. With the later fixes, the default `failover` stalled for at most 1.2 s, but one run had a p99 of 7.2 s ([figures](../docs/performance.md#one-machine)). The shorter schedule was not run again.

## Test

None: the comparison needs real processes of both releases. `ManySeedsTest` and `StabilityTest` limit the stall to 1 s in virtual time.
