# Overload

**Problem.** Queues were bounded only in bytes. At three times its capacity a cluster filled its heap, clients re-sent,
and nodes took each other's shards. All figures are single runs of `bench overload`; unless stated, the machine was busy
with other work (load average 25 to 75). [Scale](../docs/scale.md#overload) has today's results.

| Part | Before | After |
|---|---|---|
| 1 KiB commits at three times the capacity (before: two nodes on one CPU) | Half of the capacity and falling, 124,000 uncertain outcomes, 14 takeovers, no recovery in 10 s | 91 to 96% of the peak, no uncertain outcome, no takeover |
| 160 stalled readers: peak resident size with a 2 GiB heap | 4,072 MiB | 2,569 MiB |
| 503 bursts: store requests/s against normal, takeovers | 1.8 times (peak 2.9), 30 | 0.25 times, 0 |
| Store limited to 1,000 requests/s: commits/s | 1,006 | 2,835 |
| Outage: store requests/s against normal | 1.5 times | 0.12 times |

The changes were measured together, except where a figure below says otherwise.

## Refusal by delay

Commit latency is no signal, because a slow store raises it too. `LoadShedder` watches queues that never wait for the
store. As in CoDel, entries must stay late for a second, so a pause or a burst refuses nothing. The delay of departing
entries lags by its own length, so the decision uses the current length times the latest delay per entry. The probability
rises linearly from the target to five times the target, which also settles with clients that never slow down.

- **The backlog must stay out of the event loop.** A commit passes the loop about four times, and waited for the whole
  backlog each time. In `OverloadTest`, goodput in the first 3 s of a surge was 100 of 740 commits/s. With at most 32
  requests in the loop (`RequestQueue`) it was about 700.
- **A saturated link to the store fills no local queue.** `WriteBacklog` applies the same rule to store writes, with a target
  of 1 s so that tenfold latency passes. Alone, it left the test's link at a fifth of its capacity: hedges took the rest.
  `CongestionDetector` suspends them, and the link then carried its full 60 blocks a second. The simultaneous copies of
  small commits resume as soon as congestion ends, so a link that is too slow for them oscillates. That is not fixed.

## The client

A refused commit has already crossed the network, so the node alone cannot protect a link. `Throttle` limits the concurrent
mutations of a shard: one less for each refusal, a twentieth more for each completion. Three versions were wrong:

- The limit grew only with completions. On a starved machine, 42 refusals then failed 3,726 commits. It now also grows with time.
- Refused calls re-sent outside the limit, and 37% of all attempts were refused. They now return to the queue: 5%.
- Calls failed after waiting 2 s, which nodes with cold code exceeded. They now wait 4 s. The cost is that the backlog of a
  surge too short to cause failures can need, by calculation, 8 s to drain at half of the capacity.

A keyed call cannot fail plainly without a round trip (R11), so it waits until its timeout, mostly behind newer calls.

## A refusal that was executed

While two changes were merged, a refusal in `Leader` lost its `return`: the commit was answered `OVERLOADED` and then applied.
The benchmark's verification reported 2,966 violations before the change reached main. The simulation passed, because its load
never overloads a queue, and because a re-send turns such a commit into an ordinary replay. It now injects refusals, and
`RefusalInvariant` rejects a replay whose other attempts were all refused. `Leader` returns refusals as values.

## Slow readers

`ResponseBudget` gives a stream memory only while more stays free than it holds. When memory is scarce, a stalled stream's
queued blocks become refusals, and after 2 s its socket is closed: ending a gRPC call frees nothing until the client reads.
Watch responses are charged only once a stream blocks, because reserving a page for each waiting watcher would take gigabytes.

## Store faults

Each operation backed off, but their number grew: 64 segments a shard, and every read. `RetryBudget` allows a node 100 retries
a second and two for each success. While it is exhausted, a shard keeps one partial segment in flight. The takeovers were
handovers to a node whose own heartbeat had happened to succeed; a node that recently exhausted its budget now declines them.
