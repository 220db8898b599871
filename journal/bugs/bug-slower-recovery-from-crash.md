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

## Round trips

In virtual time, without R30, every store request took 50 ms. The slowest commit after a crash, divided by that, counts the requests in sequence. Each range covers six seeds, on three nodes with 256 shards.

| Commits a second | 0.3.0 | This release |
|---|---|---|
| 100 | 3.7 to 6.1 | 3.9 to 6.4 |
| 500 | 4.4 to 6.5 | 4.2 to 6.5 |
| 5,000 | 4.3 to 6.9 | 4.7 to 6.6 |

So the listing, the revision record and the majority rule add no round trip. R30 doubles those of each write, on a store with an `endpoint`. It stays, because a read
[beside the write](bug-server-switch.md) can reach another server and confirm a lost commit. Whether it explains the whole difference was not measured.

## At 40,000 commits a second

A [second stall](bug-pack-rebuilds-stall-commits.md) of 7 to 12 s had another cause, and is fixed. The takeover's own stall was then 1.5 to 1.6 s, against 1.2 to 1.5 s on 0.3.0.
[Waiting for a complete listing](bug-failover-missed-later-segment.md) has since lengthened it: [the earlier releases](../earlier-releases-figures.md#one-machine) have the figures.

## Test

`TakeoverRoundTripTest` limits the count, and `SwitchedServerTest.writeNeedsOneRoundTrip` is expected to fail. `ManySeedsTest` and `StabilityTest` limit the stall to 1 s in virtual time.

## After a failing log

At 20,000 commits a second, the last slow half second after `failing_log` came after 8.5 to 11.5 s, against 2.5 to 3 s on 0.3.0. The eviction took 2.3 to 2.7 s, and no commit more than about 3 s.

The failing log is not the cause. These runs were on an idle machine with 32 cores, three of each:

| Events | Recovery from `failing_log`, s |
|---|---|
| That event alone | 2.5, 2.5, 2.5 |
| After `crash`, `busy_cpus` and `slow_store` | 2.5, 7, 11 |

The stall ended after 2.5 s in all six. In the sequence, single intervals of 100 ms then had a p99 of up to 430 ms at an unchanged median, and the benchmark's threshold is 229 ms.
The runs of the event alone have such peaks, of up to 300 ms, from 17 s to their end at 22 s: that is when the evicted node regains its shards, one move at a time. The next event starts at 22 s, so the peaks
are probably the remaining moves after `slow_store`. The moves were not logged, and under a light load in virtual time they were over before the next event.
A [handover](../earlier-releases-figures.md#one-machine) takes longer than in 0.3.0, which crosses that threshold more often. Nothing was changed.
