# One flow controller in the client

## The problem

Release 0.1.0 limited sends with four mechanisms (`Throttle`, `BacklogWindow`, `ResendBudget`, `RetryPolicy`), driven by a `Poller`
that visited every pending call. To bound its CPU time, it slowed to one scan in 100 ms at 50,000 calls, so the client reacted more slowly
as its backlog grew. On eight machines, 3 s of shedding made commits wait 17 s. A lost reply cost 2.2 s. A shed commit with a key ended
as uncertain. Fallback reads opened over 20,000 store connections on one host.

Unless stated otherwise, figures are exact results in virtual time for one seed, with the nodes of commit c0b3860 under both clients.

## Timers

A call has one timer in `DeadlineQueue`. `RouteMonitor` probes once for each route that has failed or overdue attempts, and wakes
their calls when it changes. The clock still ticks every 10 ms, which is how it omits pauses of the process.

This did not shorten failovers, which the takeover dominates. The slowest commit, as median (maximum) of 15 seeds on three nodes:

| Fault | Before, ms | After, ms |
|---|---|---|
| Shutdown | 111 (128) | 111 (128) |
| Kill | 123 (173) | 126 (167) |
| Pause | 645 (711) | 650 (691) |

In two pairs of `bench fleet` runs at 5,000 commits/s, the worker used 0.86 and 0.62 cores before, and 0.74 and 0.64 after. The first pair
lost messages. One pair of `bench failover` runs had a p99 of 452 ms before and 682 ms after. The machine's load average was 20 to 75, so these are only indications.

## The window

There is one for each node. With 256 or more shards, a client has about one call in flight for each shard or database, so a window
for either could not shrink far enough. Those two were not built. Only shed databases wait, and a calm client has no window at all.

One node serves about 900 commits/s, or 45 on its capped link. Each cell has the seconds until the backlog has drained, the slowest commit
in seconds, and the p99 in ms of the commits that arrive meanwhile.

| Case | Databases | Before | After |
|---|---|---|---|
| 600/s, and the node is 5 times slower for 3 s | 1 | 5.6, 6.2, 159 | 4.1, 5.0, 205 |
| | 200 | 6.8, 7.3, 330 | 4.0, 5.8, 360 |
| 2,900/s for 8 s, then 320/s | 1 | 29.4, 31.3, 176 | 27.4, 29.4, 180 |
| | 200 | 30.5, 32.5, 428 | 26.8, 30.6, 433 |
| 2,900/s for 4 s, then 100/s on a store 5 times slower | 1 | 22.7, 23.6, 628 | 22.7, 23.5, 1,738 |
| | 200 | 22.6, 23.5, 554 | 20.8, 22.3, 715 |
| Capped link: 180/s for 12 s, then 10/s | 1 | 55.0, 59.1, 5,356; 323 fail | 49.9, 53.0, 537; 94 fail |
| | 200 | 57.0, 59.3, 481; 456 fail | 49.3, 52.7, 27,857; 14 fail |

The nodes of the "before" column are from commit 1e1da01. In the first case, 1,400 commits wait and about 330/s of capacity is spare, so 4.1 s is the limit.
Two p99 values are much worse: new calls that wait 500 ms while the window shrinks join the backlog.

Steps on the way, each on top of the previous one:

| Step | Effect |
|---|---|
| Aim at twice the unloaded latency, and raise that estimate if halving the size does not help | Noise raised the estimate from 39 to 96 ms, and new calls had a p99 of 328 ms. An estimate that was too low shrank the window to 19 calls, and the first case took 7.4 s |
| Aim at 50 ms of queueing | 194 ms and 4.1 s. The capped link fell below 45 commits/s |
| Let only sheds limit the size while recent calls wait | The link recovered its throughput, but new commits took 400 to 800 ms afterwards |
| Apply the omitted decrease as soon as no recent call waits | At most 234 ms. The slow store's drain rose from 12 to 24 s |
| Grow by the square of the latency ratio, and keep a spare permit for new calls | Below 200 ms, and 19 s |
| Give every fourth backlog permit to its newest call | The slow store's p99 fell from 18 to 1.7 s. The slowest commit of the first case rose from 4.5 to 5.0 s |

## Lost messages

A request is presumed lost after twice the mean latency plus four deviations, if a later one was answered or if it is the first overdue one.
When a node slows from 30 ms to 1.5 s under 500 calls, that sends one copy. When one request in 20 is slow, the budget holds copies below 2%.
With `bench fleet --lost-share 0.0005` (one pair of runs, an indication), affected commits took a median of 2,144 ms before. After, they took 178 ms
and at most 244, while the p99 of all commits was 93 ms.

## Shed commits with a key (R11)

No attempt of such a call was admitted, but an earlier process may have sent its key or id. A resolve finds that commit or prevents it,
as it does after an invalid request, so a plain error is then true. Commits of a transaction are excluded: their resolve exempts the owner,
whose earlier attempt may be pending. A fixed margin of an eighth of the timeout left over 100 of 1,200 commits uncertain on a saturated
link with an 8 s timeout and 16 concurrent resolves. A margin of four latencies and 128 resolves leaves none. Resolves are bounded because nodes never shed them.

## Fallback reads

Bounding a `StoreReader` to 128 reads left 297 concurrent store requests, against 343 with no bound, because one read can cause several.
It now bounds the requests themselves, to 256.

## Stress test

Lincheck 3.7's model checker hung or crashed on the client's objects under JDK 17. Its stress mode works, and detects a
mutation that leaks a permit.
