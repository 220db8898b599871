# Stability under overload

## Problem

On [eight real machines](real-machines.md), one crash sent release 0.2.0 into a collapse that outlasted it. A slow node was treated as a failed one,
and each reaction cost CPU time in proportion to the shards times the log's tail: reads replayed the log beside a late leader, handovers and timeouts
sealed streams, and standbys followed the load. [Placement](../core/varve-server/README.md#overload) states the invariants that replace tuning.

## Design

| Was | Is | Why |
|---|---|---|
| A late read was hedged with a replay of the log | A read leaves its leader only if that shows no sign of life (`RoutedRead`) | The replay was the largest of the loops. P5 needs it only for a silent leader |
| A handover sealed the stream if its release was late | It waits for the release, or moves nothing (S12) | A seal stops every shard of the node |
| A probe's timeout sealed | Log segments count as a sign of life, and a late observer waits longer | An overloaded node answers late, but its log grows |
| Standbys followed the load | They change with membership, one at a time | A new standby costs a copy of the tail |
| Store requests shared one queue | Background requests have a limit, and log writes retry first | Packs and index files delayed commits |
| CPU utilization, reply waits and peer latencies | `ThreadPressure` | Utilization misleads on shared hosts, and batching keeps a healthy node near 100% |
| Each node planned for itself from gossip | The leader of shard 0 plans | Limits on movement hold only if one node counts the moves |

Departures from the first design:

- **There is no `assignment` object.** The planner sends `MoveShards` to the donor. Roots are the authority anyway, a lost order is planned again,
  and two planners at once cost only a move. An object would add a store write and a poll to each move, and stop moves in a brownout.
- **A missing report freezes only that node.** Freezing all moves let one starved node block its own relief.
- **An eviction seals.** A handover needs a checkpoint and a release from a node that has hardly any CPU time: with handovers, a starved node kept
  its shards for the whole fault.
- **I4 is weaker than designed**, which was one read of each segment. Shards share the reads of records, but not those of blocks. 3 s after a crash
  a successor has read 5.1 times the size of the segments, and 14 times without the sharing.

## Virtual time

`StabilityTest` has five scenarios on 8 nodes with 256 shards. Its CPU model charges for tasks, messages and bytes, and gives event loops turns of 0.5 ms.

With the flow control and placement of 0.2.0, all five fail on seed 1: at the end, the p99 is 1.0 to 7.5 s against 59 ms when calm. With half of the
nodes starved, the store requests rise to 3.8 times their calm number. Now all five pass, with a p99 of 57 to 60 ms at the end.

An independent review found five regressions, which `CompoundFaultTest` and `RoutingTest` now cover:

- A slow planner was never evicted while another node was slower, because each judge chose the worst outlier before asking whether it may judge it.
- A release that could not be written did not count as a stalled log, so a node whose shards were all in a handover was never evicted.
- A leader under any pressure never answered from its durable log. It now waits longer under low pressure. Under high pressure it still does not
  answer: its replica's reads were shed (11 s), and 0.2.0 stalled there too (8.7 s in an outage of 10 s).
- A forwarded read that was lost waited for 30 s. The first fix let a failed re-send go on to a replay, which broke I1.
- A node under pressure never counted as having lost the store. With 4 s as the evidence, starved nodes were evicted, so it is 8 s.

## Real machines

Eight nodes, six simulators and six generators, each on a 4-core virtual machine, with 256 shards and heaps touched at start-up. All rows are from one
set of machines, whose hosts withheld up to a fifth of the CPU time. **Each row is a single run**, and each build includes the changes above it. The
events are two SIGKILLs 18 s apart, each with a restart, 64 busy loops on one node for 15 s, and on four nodes for 5 s. No run had a violation.

| Build | Commits/s | Failed | Slowest commit at the crashes | With one starved node | With four |
|---|---|---|---|---|---|
| 0.2.0 | 40,000 | No generator finished | | | |
| 0.2.0 | 30,000 | About 375,000, and 620 uncertain | It never recovered from the first; 965 takeovers | | |
| No reactions to slowness, placement by gossip | 30,000 | 0 | 1.4 and 3.9 s | 16.5 s; it kept its shards | 6.9 s |
| The planner, and eviction | 30,000 | 0 | 2.6 and 1.2 s | 2.7 s | 9.1 s |
| Bounded takeovers, paced standbys | 30,000 | 0 | 1.5 and 1.2 s | 3.1 s | Not applied |
| The same, with the window below | 40,000 | 0 | 1.6 and 2.0 s | 18.9 s | 21 s |

The planner was shipped for the starved node. At 40,000 commits/s the machines are about 80% busy, so seven can barely carry the load. In that run
the planner evicted a restarted, overloaded node because it had been an outlier for longest, and then had no room to evict the starved one. It now
evicts the node with the highest delay. Two runs at that rate with a crash, a failing log and a starved node then had no failure, and slowest commits of 5.6 and 2.4 s.

[Another entry](earlier-releases-figures.md#several-machines) has five runs of the final placement; the last change to the client's window came after them.
A starved node is sometimes evicted late, probably because any other overloaded node blocks an eviction. One of those runs had two needless evictions:
of a node that had just started, before the load, and of one of the four starved nodes, as having lost the store.

With a sixth of the keys delayed by 10 s, 0.2.0 failed 144,000 commits, made 864 takeovers and had not recovered 40 s later. This build failed 62,000 and made 83.

## One machine

Three alternating runs on an idle 32-core machine, with 256 shards:

| | 0.2.0 | Now |
|---|---|---|
| `fleet` p99, ms | 70 to 71 | 70 to 73 |
| USD per million commits | 0.232 | 0.230 to 0.232 |
| Node cores | 8.4 to 9.2 | 9.5 to 9.9 |
| Stall at SIGTERM, ms | 189 to 223 | 239 to 267 |
| Stall at SIGKILL, ms | 623 to 698 | 602 to 1,157 |
| Stall at SIGSTOP, ms | 948 to 1,118 | 773 to 831 |
| Takeovers of a cold start | 24 to 29 | 0 to 5 |

The trap options below may cause the rise in CPU time: without them nodes used 7.2 to 7.6 cores, and with them 8.4 to 8.7. But the host was contended
in those runs, and the generators' CPU time differed as much. In them, with five nodes about half busy, a crash and the starvation of two nodes failed no commit.

## The cold ramp and the crash

- **Deoptimization.** C2 compiles a branch that it has not seen as a trap. The first rise of the load, and each failover, take new branches, which
  sent hot methods back to the interpreter when CPU time was shortest. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` compiles them at once.

  | 30,000 commits/s, one run each | Slowest commit of the ramp | At the crashes | p99 of the run, by generator |
  |---|---|---|---|
  | Default | 1,518 ms | 1,595 and 1,366 ms | 197 to 330 ms |
  | No traps | 388 ms | 1,592 and 996 ms | 150 to 191 ms |
  | C1 only | 580 ms | 2,408 and 1,315 ms | 204 to 260 ms |

- **Serial round trips in a takeover.** It read the stream's last slots before it sealed, its seal queued behind background requests, and a refused
  connection still waited for the slowest witness. A standby whose copy is recent now seals at once.
- **Block reads** all went to a client's first endpoint, which became the hottest node. They now spread over the endpoints that lead.

## What traces of real machines showed

Nodes and clients logged each step of a takeover, each store request and each decision of the evictor. Unless stated, the figures are single runs at 30,000 commits/s.

| Finding | Change | Effect |
|---|---|---|
| Each standby sealed the stream and waited for its own seals. On a busy node the stream reader had one shard's share of the threads | A sealer polls the record for an end that another has published. The reader and the forwarding of requests have their own thread | The last standby knew the end after 700 to 1,070 ms, and now after 450 to 560 ms. The two changes were measured together; in virtual time, polling alone cut a stall from 650 ms to below 400 |
| A candidate took the standby's turn when that answered 75 ms late, and read 1,000 segments (67 MB) while its own log writes took three times as long | It waits until a probe has failed | Not measured alone |
| A node was a standby from its first shard on, while it still compiled, and needed 900 ms to lead | It must have half of the usual load | Not measured alone |
| A client left the standby when that had forwarded to the dead leader, and later sent the commit twice | It stays | Not measured alone |
| A starved node was evicted after up to 6.2 s. The judge's own store had been slow within 15 s, or another node was overloaded, or the node had 15% too much weight | A slow host needs no check of the store. A node is spared if it has confirmed half of its usual rate within 0.8 s, whatever its weight. When one low sample sufficed, the successor of an evicted node could be evicted next | 1.8 to 2.1 s in three events |
| On a link at a quarter of its need, a node was suspected and refuted that in turn, which erased its history at the planner | The history stays while it leads | Evicted after 1.4 s instead of 5.0 s |
| In a rolling restart 4 s apart, the planner waited for the end of the series of joins. Two nodes got all shards, and 160,000 commits failed | Only an idle cluster waits | In virtual time, the last node has under half of the shards instead of all. 15 s apart, the slowest commit took 0.6 s |
| The backlog of a takeover got three copies of each segment: 93 MB in 50 ms | The budget for copies also counts the current window | Not measured alone |

Rejected: the log writer on the priority thread too. The slowest request of 12 crashes on two sets of machines had a median of 1.08 s without it and 1.20 s with it.

What remains of a crash is mostly the slowest machine. Hosts differ by a factor of two, the planner gives them equal loads until one is overloaded, and the slowest is 85 to 90% busy
before it takes a seventh of the failed node's load and its backlog. The fast ones answer again after 0.4 to 0.6 s.

**The roofline of a failover** is above its targets of 150, 250 and 600 ms. A handover is three writes in sequence (release, root, segment), and a crash adds a seal and the published end
in place of the release. Each takes 45 to 70 ms, because the slowest of dozens of shards counts. That is about 170 ms for SIGTERM and 220 for a takeover, to which SIGKILL adds 90 to 170 ms until the kernel has freed
the heap and closes the sockets, and SIGSTOP 350 to 390 ms of timeout. Writing the first segment beside the root swap would save one write, but S2 forbids it, and a shorter timeout would seal nodes that only pause to collect garbage.

**Overload.** Capacity is far above what utilization suggests: seven nodes limited to two CPUs each served 60,000 commits/s with hardly any pressure. So the nodes got one CPU each, a load of 14,000 commits/s, and
56,000 for 30 s with a SIGKILL after 10 s. Seven leaders confirmed 37,000 to 40,000 a second before the crash, and the six that were left 36,000 to 42,000 from 5 s after it. No outcome was uncertain, the excess failed without effect,
and the p99 was within twice the calm one 25 s after the overload, whose backlog needed at least 14 s. That run had three evictions without a fault, as the CPUs saturated unevenly.

## The client's window

A window that follows total latency shrinks when the store is slow, and lets a queue stand when the node is. Nodes now report `queue_delay_ms`, and the
window uses both. It ignores the rest of the latency while calls queue for the CPUs, and takes half steps near its target. `OverloadTest` passed 1 of 6 seeds
before, and then 7 of 12. The other five failed `boundsLatencyOnSaturatedStoreLink`, which required ten commits below 200 ms where each needs two writes. It now judges the median and the
maximum of 80, which an independent review found as strict. It still fails 3 of 24 seeds: in one a pack fills the link for 2 s, and two miss the goodput. Rejected:

- The mean wait of an admission queue as pressure. Replies leave in batches, so requests arrive in bursts, and an idle node looked saturated.
  The shortest wait of 50 ms does not.
- Only one of those two changes. Over 8 seeds, the slowest commit of a backlog took 4,557 to 5,316 ms before them (limit 5,000) and 4,591 to 4,839 with both.
  Ignoring the rest of the latency alone left 5,239 ms, and half steps alone failed the test with a slower store in 4 seeds.
- A target of 50 or 60 ms instead of 40, which passed none of 6 seeds.
- A window by queue delay alone. On a saturated link the queue is not in the node.

## Left

- A byte budget for replays, and a checkpoint before a handover with a long tail.
- Counted by function, in whichever package, flow control, placement and membership have 77 files and about 240 numeric constants; 0.2.0 had 67 and 224, and 0.1.0 had 47 and 174.
  The planner, tenant isolation and small files each added some.
- Starved nodes that stop altogether for over 1.5 s are sealed, as paused ones are.
- The planner does not know that a machine is slower until it is overloaded.
- Probes share the server's network threads.

