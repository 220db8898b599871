# Overload

Most of the node's mechanisms below were [later replaced](flow-control.md).

**Problem.** Queues were bounded only in bytes. At three times its capacity a cluster filled its heap, clients re-sent,
and nodes took each other's shards. All figures are single runs of `bench overload`; unless stated, the machine was busy
with other work (load average 25 to 75). [Scale](release-0.1.0-figures.md#overload) has the results of 0.1.0.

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
- Calls failed after a fixed wait. At 2 s, a rolling restart at 30% load failed 1,281 commits, and 4 s only moved the problem.

A call now waits for its own timeout. Only the memory limit fails it much earlier, oldest first, so that one shard's backlog
fails no read. A burst of 200,000 commits to a cold node with two CPUs completed in 16 s with no failure. The cost is that an
overloaded client fills a quarter of its heap, and its errors take seconds: a median of 3 to 5 s in place of 260 ms.

The backlog then outlasts the surge, and new calls must not wait for it, in the client or on the node:

| Problem | Evidence | Change |
|---|---|---|
| Refusals begin only when the node's queue is long | By design, 1 s for a saturated link | `BacklogWindow` admits old calls while latency is within 1.4 times its baseline |
| Other shards' backlogs can keep the busiest shard overloaded | Suspected; no gain was measured alone | A node's refusal shrinks the windows of all its shards |
| The limit grew with each poll, and a backlog makes polls rare | Recovery took 8 s | It also grows quickly with completions: 1 s, but not in every run |
| A quarter of the permits went to the oldest calls | No recovery at 80% load in virtual time | Not after an eviction, when it saves no call |
| The node divided a 20 ms wait by a queue length of one, and multiplied it by the next burst | Refusals continued at half load, and recovery took 7 s | Short queues count as longer ones. Goodput rose from 33,000 to 49,400 commits/s, and recovery took 1 s |

## A saturated CPU

With 64 KiB commits, goodput was 67 to 77%. Refused payloads were not the main cause: they were 4 to 11% of the attempts.
The node spent its only CPU on store requests that lower latency when CPU time is free. Above 90% utilization, `CpuMonitor`
now makes shards cut one segment for each write latency, with no simultaneous copies and no read-backs.

| During a surge | Before | After |
|---|---|---|
| 64 KiB, store requests/s | 2,155 | 1,043 |
| 1 KiB, store requests/s | 3,139 | 550 |
| `OverloadTest`, commits/s | 740 | 970 |

On the busy machine, the 64 KiB runs showed no gain in goodput from this alone (4,559 and 4,207 commits/s). Two other losses remain.
The first overload runs new code paths, and recompilation takes 10 to 30% of the CPU for several seconds. Also, on a quiet
machine the node served 5,100 and 5,700 commits/s during two surges, and about 8,500 just after them, while the backlog drained.
The generators compress 1.4 GB/s during a surge and probably slow the node's CPU, but that was not isolated.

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
