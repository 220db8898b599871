# Placement and failure detection without a master

The choice of leaders and standbys described here was replaced by [placement by load](load-placement.md).

## Problem

Writes may stall for at most 250 ms after SIGTERM, 350 ms after SIGKILL and 1 s after a pause or a partition. The store
is the only dependency, a store round trip takes 25 to 40 ms, and the cluster may have 1,000 nodes. Seals make any
takeover safe, so the risks here are needless takeovers and duels.

## Options

The rejected options were calculated or reasoned about, not built.

| Question | Rejected | Chosen |
|---|---|---|
| Detection | Heartbeats in the store. A write every 200 ms from 1,000 nodes costs 65,000 USD a month | The standby keeps one probe outstanding, so a closed connection is noticed at once |
| Membership | Every node reads every record: a million reads a round | A few records as seeds, then gossip with bucketed digests |
| Gossip targets | Random peers, which eventually connect every pair | O(log N) fixed neighbors on the ring of ids |
| Bounded load | A function of the members alone. With a tight bound, one displaced shard displaces others | A function of the members and the current leaders. Only the shards that balance requires move |
| Standby | The second-highest hash. It may be full after the failure, so the shard would move twice | The node that the same function selects without the leader |
| Partition | Backoff alone, which slows a duel but never ends it | Witnesses and a majority rule, with record expiry for a surviving minority |
| Leader without store access | The standby acts on the leader's write stall. After a general outage, the first node to recover would take everything | The leader asks for a handover. The target accepts only if its own writes have been fast for 15 s |

## Measurements

The stall is the longest gap between two acknowledgements of one shard.

Virtual time: 3 nodes, 8 shards, 200 commits/s through the surviving nodes, 15 seeds. Store latency is lognormal (put
40 ms, get 25 ms, sigma 0.3, no extra tail) and CPU time is zero, so these are the protocol's own delays.

| Fault | Median ms | Worst ms |
|---|---|---|
| Graceful exit | 100 | 136 |
| Kill | 122 | 172 |
| Pause | 595 | 637 |
| Partition from the other nodes | 580 | 609 |
| Partition from the store | 3,477 | 3,532 |

Also in virtual time, 1,000 nodes that started together agreed on 32 shards within 1.4 s, with exactly 32 takeovers. Each
node then sent 11 requests a second.

Real processes: 3 nodes, 32 shards, the `s3` profile, 5,000 commits/s and 500 reads/s. The 32-core machine was
oversubscribed by other work (load average 55 to 89), so these figures do not settle the targets.

| Event | Worst shard's stall in each trial, ms | Read p99 in each trial, ms |
|---|---|---|
| SIGTERM | 840, 238, 342 | 695, 108, 234 |
| SIGKILL | 336, 589, 599 | 250, 310, 347 |
| SIGSTOP | 625, 579, 746 | 458, 426, 452 |
| Rebalancing to a resumed node | 154, 288, 206 | 86, 311, 125 |
| Rebalancing to a new process | 659, 441, 498, 497, 726, 1,150 | 113, 102, 91, 125, 451, 432 |

No call failed, and each event moved exactly one node's share of the shards. A handover to a new process stalls longer
than one to a resumed process. The probable cause is class loading and interpreted code. That is unconfirmed.

## Failures and wrong guesses

- A joining node gossiped only changes, and its own entry was not a change. Earlier nodes found it at their next
  listing, seconds later, and a cold start of 12 shards made 20 to 22 takeovers. Probes now carry the sender.
- That did not end the extra takeovers: 19 of 25 seeds still made 20. The node that initializes the store finishes
  before those that lose the race, and it claimed every shard. With a delay of 350 ms after discovery, 0 of 25 did.
- Partitions still produced takeovers after 15 s. Each side takes shards before it knows its own size, and an idle leader
  learned of its loss only at its next write. Leaders now read `root` twice a second while any node is unreachable.
- One read hedge delay of 150 ms was about the p99 of a healthy read (147 ms), and left read p99 at 458 ms during a pause.
  It is now 100 ms for a remote leader and 250 ms for a local one. The gain (426 and 452 ms) is within the noise above.

## Partitions of several nodes

On real machines, cutting 3 of 10 nodes off for 6 s stalled commits for 6.4 s, although clients reached every node. The
tests had cut off one node and bypassed the client. With the client library, virtual time showed the same stall. Three
defects combined:

1. The majority rule counted a node as reachable until a probe had timed out, which took 2 to 3 s for most. The minority
   therefore took the majority's shards.
2. A deposed leader forwarded requests across the cut with a 30 s timeout, and its shard map omitted the leader that it
   could not reach. The client dropped the only route that worked.
3. If the standby was cut off too, the next candidate probed once a second and then waited 1.5 s.

Now the first overdue probe starts a survey, and only nodes that answered within 300 ms count. The table has the slowest
commit in ms, over 5 seeds with 32 shards.

| Cut | Before | After | Takeovers beyond the lost shards, before | After |
|---|---|---|---|---|
| 3 of 10, from the other nodes | 6,068 to 6,322 | 236 to 329 | 7 to 18 | 1 or 2 |
| 3 of 10, from the clients too | 1,490 to 2,055 | 625 to 707 | 8 to 20 | 1 or 2 |
| 3 of 10 accept no requests | 1,066 to 2,668 | 718 to 791 | 0 | 0 |
| 4 of 10, from the clients too | 1,543 to 2,553 | 620 to 1,179 | 14 to 22 | 1 to 3 |
| 12 of 40, from the other nodes | 2,134 to 7,211 | 257 to 363 | 24 to 31 | 1 or 2 |
| 12 of 40, from the clients too | 3,247 to 3,947 | 580 to 1,470 | 18 to 34 | 1 or 2 |

The results above 1 s occur only with four or more lost nodes, where a shard can lose its leader and all three candidates.
Three continuously probing candidates doubled the idle traffic of 100 nodes, from 23 to 46 requests a node and second.

Mistakes on the way:

- The survey first covered only the gossip neighbors. With 12 of 40 nodes cut off, that sample was too small in one seed of
  five, which made 13 extra takeovers. It now covers 47 nodes.
- I dropped the witnesses' confirmation as redundant. When a partition healed, probes from before timed out just as the
  survey succeeded, and the former minority took shards from healthy leaders.
- I counted an arriving log segment as an answer to the survey. A node that could only receive then saw a majority.
- A handover waited for the last update to every standby, including an unreachable one: a stall of 1.8 s.

## Nodes that start one after another

Rebalancing after each join moves S/2 + S/3 + ... of S shards. Rebalancing when the node count has doubled would still
move 2.7 S for 40 nodes (calculated). Waiting for the series of joins to end moves each shard at most once.

| Start, in virtual time | Takeovers before | After | Balanced after the last start, before | After |
|---|---|---|---|---|
| 40 nodes 1.5 s apart, 128 shards | 531 | 252 | within 1.5 s | 5.6 s |
| 64 nodes in 7 s, 64 shards | 81 | 90 | 0.9 s | 5.6 s |
| 300 nodes in 14 s, 256 shards | 395 | 389 | 0.9 s | 5.6 s |

Evenly spaced fast joins gain nothing, because the wait for 200 ms without a change already covered them.
