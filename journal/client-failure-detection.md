# Telling a silent leader from a slow store

## Problem

Reads must finish within 500 ms while the leader is paused, so the client must leave it after about 200 ms. Commits also
take that long whenever the store is slow, and re-sending those adds load at the worst time.

## Options

| Option | Result |
|---|---|
| A 200 ms timeout for each attempt | Not built. With commits taking 1.5 s, it would send each about eight times. |
| gRPC keepalive | Its minimum interval is 10 s. It is kept only to close dead connections. |
| Probe a node that has sent nothing for 100 ms, and suspect it 100 ms later | Chosen. Nodes answer probes from memory. In `FailoverTest`, 1,000 commits of 1.5 s cause no re-send and fewer than 30 probes. |

One task, every 10 ms, drives all deadlines and re-sends, on a clock that advances at most 50 ms a step. A paused client
therefore wakes with its timeout almost unspent and suspects no node, without a special case for pauses.

## Mistakes in the first version

- It stayed with a leader that answered probes. A leader cut off from its peers and the store does that after it has been
  replaced. An attempt older than 400 ms now also asks the standby for the shard map.
- On a leader change it avoided the node of the last failure, which is usually the standby that has just taken over.
  With a takeover at 200 ms and an empty retry budget, 5,000 commits finished at 701 ms of virtual time. They now finish
  before 280 ms.
- A replayed answer to a re-send could overtake the original answer, so a first run of a job could report `replayed`.
  A replay now waits up to 50 ms for pending attempts, and no mutation is sent before some node has answered, because a
  new JVM's first connection can take longer than the suspicion threshold.

## A busy link

A busy client's probes have their own connection, but share the link's queue and its packet loss. The rule above therefore made
[a saturated link](network-saturation.md) look like a dead node. `SaturationTest` covers the rules that replaced it for blocks.

| Rule | Reason or cost |
|---|---|
| Blocks leave a silent leader after 700 ms, or as soon as it is replaced | Two retransmission timeouts take 600 ms. A busy client asks the standby every 20 ms, so a failover waits for no timeout. A client that alone is cut off from the leader waits 500 ms longer |
| A probe is overdue after twice the previous one's latency, and a request after 2 s plus twice the last commit's | A queue that moves is not a stall |
| Other re-sends share a budget of 1 MiB and a tenth of the acknowledged bytes | A re-send that ends its call is repaid twice, so a backlog of 25 MiB behind a broken link still completes within 1 s |
| A probe names the shards that it asks about | It used to return every node and shard, which the client merged in quadratic time |

## With real processes

Three nodes on the `s3` profile, 500 commits/s and 100 latest-version reads/s on one database, on an oversubscribed
machine (load average 44 on 32 cores). No call failed, and 17,500 commits made 17,500 versions.

| Signal to the leader | Slowest commit, ms | Slowest read, ms |
|---|---|---|
| None (two runs) | 96, 85 | 96, 83 |
| SIGTERM | 218 | 193 |
| SIGKILL (first, second) | 573, 280 | 565, 251 |
| SIGSTOP (first, second) | 693, 695 | 505, 567 |

After SIGSTOP two waits add up for a read: the client's 200 ms, then the forwarding node's 150 ms before it reads the
store. The first SIGKILL was also the cluster's first failure; its extra time was not investigated.
