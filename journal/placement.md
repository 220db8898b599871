# Placement and failure detection without a master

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
