# Hundreds of small, uneven hosts

## The problem

Placement was built on eight equal leaders with 32 shards each. On 24 and on 300 virtual machines, a leader has two or three shards, and the hosts withhold 15 to 50% of the CPU time unevenly.
The first packet to a peer that was silent for 30 s can be seconds late. Those clusters collapsed without a fault, because each reaction to a slow node created more slow nodes.

| Observed, one run each | Cause | Change |
|---|---|---|
| Four leaders shed 400 commits/s each for a minute, beside 15 idle spares | Spares joined only if half of the leaders were saturated | Any strained leader gives half of its load to a calm spare. This replaces that rule |
| The busiest shard had eight leaders in 30 s | Each successor got its backlog, was an outlier, and was evicted | A node with 1.5 times the median weight is evicted only after 8 s, and not within a minute of receiving a shard |
| A failure overloaded the next leaders | The leaders have room for one failure together, but only two or three of them inherit | With ten or more leaders, standbys are spares |
| After a seal, store reads rose from 1,600 to 16,700 a second | A standby that answered after 2 s made every node replay the log | A read is shed instead, if the standby answers a ping |
| 300 seals in two minutes under network load | Probes were late by more than five times the timeout | The timeout doubles with each leader that refutes a suspicion, from the second on |
| 123 evictions among 300 nodes, most for a round trip of 500 ms to a new leader | Its clients were connecting, and its successor had the same problem | In a large cluster a slow node hands over, and a new leader has 15 s |
| A third of the shards had no leader while 8% of the keys timed out | Nodes were evicted for those keys, which their successors needed too | No eviction while three nodes report store faults, except after a minute without a log write |
| The leaders grew from 8 to 130 too slowly | Every failover froze the planner for 1.5 s | It does not freeze in a large cluster, which starts with a quarter of its nodes as leaders |
| Among 100 nodes, one relief was followed by about 18 further moves | A few shards never weigh the same, so the balancer always found a move | In a large cluster, a leader keeps its shards up to 115% of its capacity |
| 2,700 listings of the log a second | After a takeover, each leader listed all streams | It lists the streams that it watches |

The changes ran on real machines only together. In virtual time, each of these tests fails without its change:

| Test | Before | After |
|---|---|---|
| `RoutingTest.onlyCandidatesReplayTheLogWhileTheStandbyIsBusy` | 11 of 11 nodes replay | At most 3 |
| `FleetFaultTest.overloadedPartOfTheStoreFailsNoNode` | 12 streams are sealed | None |

An earlier form of `UnevenHostsTest`, with 24 nodes, failed all three scenarios before the changes. The doubling timeout and the narrower listings have no measurement of their own.

## What grew with the cluster

These are requests of one node in a second, among 300 in virtual time, while the load spreads from 8 to 153 leaders. Each is one seed.

| | Before | After | Change |
|---|---|---|---|
| Gossip | 117 | 37 | The interval grows from 20 to 250 ms with the member count |
| Bytes of probes | 23 KB | 11 KB | Digests are sent at that interval, and not with every probe |

- **Probes fed themselves.** An answer that was 75 ms late made a node probe all 60 targets, and any late one of those did so again. On a starved machine, membership used 45% of each node's CPU time.
  The 47 nodes that only show a node its side of a partition are now pinged, and trigger nothing. They are pinged every 18 s anyway, which keeps their paths open.
- **The planner polled** 130 leaders 870 times a second. It now sends at most about 500 requests.
- **A first contact** may take 5 s if other nodes count the target as live.

`FleetFaultTest` ran once with 1,000 nodes, 120,000 databases and 2,000 commits/s, with late first packets, pauses of up to 200 ms on every node, and a crash. A node sent 44 to 59 control requests a second,
against 31 to 43 among 60 nodes. The cluster stayed stable, but the test failed: one of 64 leaders was sealed needlessly. Two pauses in a row are the probable cause. Among 60 nodes, eight seeds pass.

## A crash at 75% CPU

`ControlCostTest.crashCostsOneReadOfTheStream` had passed narrowly, and any change failed one of its seeds. Each row includes those above it.

| Change | Slowest commit on seeds 1 to 8, ms |
|---|---|
| No probes of other nodes for an exit that is confirmed | 542-1,317 |
| No reads of roots for it either | 566-1,301 |
| Standbys are balanced by weight when the load doubles | 553-1,222; one seed above 810 |
| **Speculation follows the wait of the last 100 ms** | 449-615 |

A successor had kept sending copies and read-backs for its own log, about 29% of its CPU time, during the first 400 ms. The mean wait of a second needed that long to rise.

## Processes on one machine

Each is one run on 32 idle cores, with no older build beside it. Neither of the two that finished had a failed or uncertain commit.

**`bench members` with 300 nodes has no result.** It had reached its last phase when a limit of 325 s ended it, and had kept 30 cores busy throughout. So the idle cost among 300 is known only from virtual time: 0.3 store requests a second.

| `bench members --nodes 30` | Result |
|---|---|
| Idle spare, and idle leader | 0.019 and 0.14 cores; 49 threads; 65 and 89 sockets |
| Store requests of an idle node | 4.0 a second, of which 0.7 for node records. The window of 5 s began soon after 12,000 databases were created |
| Slowest commit while two leaders restart | 266 ms |
| Slowest commit after a third, with all leaders, is killed | 3,086 ms, against a target of 3 s |

| `bench disturbance --rate 15000 --fault-duration 7s --recovery 9s` | Slowest commit, ms | No shard left after, ms |
|---|---|---|
| `crash` | 584 | |
| `network_delay` | 743 | 1,239 |
| `narrow_link` | 1,474 | 1,342 |
| `busy_cpus` | 2,402 | 2,148 |
| `slow_store` | 1,072 | 1,847 |
| `slow_keys` | 11,158 | |

## A saturated partition caused a collapse

In one run of 40,000 commits/s on 300 hosts, three of 72 simulators saturated from second 10. That is 4% of the keys. A quarter of the commits failed or were uncertain. Only its onset is fixed.

| Seconds | Takeovers | Attempted failovers | Leaders | Shards with a leader |
|---|---|---|---|---|
| 30-40 | 2 | 0 | 87 | 252 |
| 40-70 | 528 | 56 | 73, 64, then 112 | about 230 |
| 270-300 | 68 | 606 | about 79 | about 150 |

So the collapse began with handovers, and evictions dominated only later. `ShardEvacuator` logged 964 offers for unreadable keys. It was the one reaction to a store fault that ignored `hasCommonStoreFault`.

These runs are in virtual time, with ten leaders, 32 shards and 13 to 30 nodes:

| Fault | Result |
|---|---|
| 4 to 8% of the keys are slow or time out for all nodes, for 80 to 180 s | At most three takeovers and no eviction, in ten runs |
| 4% time out only for the current leaders, for 150 s (`SaturatedPartitionTest`) | 99 to 118 takeovers on seeds 1 to 5, and no eviction. Seed 1 also has 118 without the changes of [the slowest failovers](failover-tail.md) |
| The same, with no offers during a common store fault | At most 32, so the test passes, on seeds 1 to 3 |
| 8% time out only for the current leaders | Takeovers fail, and the log has three evictions, in one run |

- **Handovers repeat.** A spare passes the trial, receives the shards, and then has the same fault. Nodes with equal views also select the same target, so one leader had 11 shards instead of 4.
- **A node that writes its log can count as unable to write.** A failing takeover of its own released shard counts as a stalled log, although it may fail for a single root key.
  That follows from `ShardController.getWriteStallNanos`, and probably caused the three evictions.
- **The protection ends when the spares run out.** `hasCommonStoreFault` needs one spare for four leaders, and was false for that reason at all three evictions. An eviction also removes a node for 15 to 480 s.
  While the protection holds, it only delays the eviction by 60 s, which is too late to explain second 40.

**Offers now stop during a common store fault.** That was first rejected, because three nodes of a large cluster that have really lost an endpoint then keep their shards for as long as that lasts.
A second full run then collapsed in the same way, and a [third, with the condition](full-load.md#full-runs-4-to-6), did not. A fault of the store harms every tenant and no operator can end it, while stopping the three nodes ends theirs.
Their case is an expected failure in `SaturatedPartitionTest`. The two causes of evictions above remain.

Three points are guesses. The real leaders probably failed where spares succeeded because a node has only 16 connections for reads, and 16 for writes, to each of 72 servers.
The real evictions may have had the causes above. Retries may have tripled the input of the saturated simulators, but the model has no feedback from load to latency, and cannot show that.

## 300 processes on one machine

`bench members` completes with 24 nodes. With 300 on 32 idle cores and `--rate 100 --databases 1200`, it was stopped after 286 s, in which it had used 31 cores and not finished its start. The cause was not traced.
So the cost of an idle node among 300 is not measured. On 300 separate hosts, all nodes joined within 29 to 39 s.

## What failed

- Counting the standbys' own weights when choosing them: two seeds above 1,000 ms.
- Limiting the digests of a new node too. Its first probe went to its own dead predecessor, so it had no view for a second, and claimed every shard.
- Measuring no link under low CPU pressure, against false saturations. It was reverted without a clear result.
- A longer grace for answers that keep getting later, for `ControlCostTest.starvationOfHalfOfTheNodesCreatesNoWork`. The first seals there come 420 to 640 ms after a sudden, thirtyfold starvation, before any answer was late.
  Nothing tells that from a pause, whose target is 750 ms. The test stays an expected failure.
- Thirty nodes and the simulator at equal priority on four cores. The simulator starved, so `bench members` lowers the nodes' priority.

## Left

- A node's capacity is still an estimate. A relieved leader is refilled after its hold, and is relieved again, at doubling intervals.
- A pack has one key. When that key stalled among 100 nodes, its leader refused commits, some of which took over 14 s. [The slowest failovers](failover-tail.md#a-pack-that-hangs) has more.
- Probes share the server's network threads with thousands of clients, which is the probable cause of those round trips.
- In a large cluster, a leader that is suspected and refutes that in turn gets no relief, and is evicted only after 8 s.
- An idle leader of a small cluster answers 140 held probes a second and sends as many. That took 0.13 cores on an overloaded machine, without the optimizing compiler.
