# Cold start and backpressure

## Problem

`bench fleet --block-size 65536 --rate 8000 --warmup 0s --duration 30s` gives new processes the full rate at once. On 32 idle cores, commits took 4 to 7 s during the first seconds.
A worker's `maxPendingBytes` holds 3 s of that load, so the rest failed at once, although its timeout was 60 s. The two rows alternated.

| Build 03cb2e72 | Failed of 240,000 | Uncertain | Recovery, s |
|---|---|---|---|
| JDK 17 | 18,917, 121,236 and 31,640 | 0, 8,227 and 0 | 11.0, never and 13.0 |
| JDK 25 | 27,498, 19,451 and 18,431 | 0 | 11.5, 10.5 and 10.0 |

In the worst run, the CPUs waited 649 s for their host in all.

## Decision

**At the limit, a commit blocks its caller,** as Kafka's producer does, but only during the first third of the timeout after the pending calls passed half of the limit (`PendingMemory`).

| Option | Assessment |
|---|---|
| Queue the call without blocking | The queue holds its blocks, so the limit would bound nothing |
| A future that tells the caller when to go on | Only programs that use it would gain, and the default would still fail commits |
| Always block | One overloaded node would slow a worker's commits to all others for as long as it lasts |
| **Block during a burst, and then refuse** | Chosen. A backlog that grows slowly has used up its time before it reaches the limit, and never blocks |

The price is that `commitAsync` can block. The library's own threads never do, and `maxBlockTime` turns it off for callers on an event loop.

## Shortening the cold phase

One node, one worker and the simulator shared four cores of a busy machine, at 1,000 commits/s. Each row is one run, so differences of a few seconds are noise. No commit failed in any.

| Node | p99 of the first 10 s, in s | Of the second, in ms | Recovery, s |
|---|---|---|---|
| Default | 10.2 and 12.9 | 402 and 3,197 | 12.5 and 16.0 |
| Less profiling while the optimizing compiler is behind (`Tier3DelayOn=1`) | 9.9 | 777 | 12.0 |
| No optimizing compiler, as a bound on what it costs | 6.9 | 102 | 8.5 |
| JDK 25 with an ahead-of-time cache from a run of the same load | 8.3 | 107 | 9.5 |
| After its own warm-up, which starts after 20 idle seconds | 6.7 | 105 | 9.0 |
| Default, with the fix of the send queue below | 8.5 | 797 | 11.5 |

The cache has 90 MB, needs JDK 25 and a training run for each build, and gained no more than the warm-up that a node already has. It was not adopted.
Even a warm node leaves about 9 s, because the worker and the simulator are cold too, and those four cores had no idle time.

**The client shed its own commits.** A trace of its window showed 5 s at a tenth of the node's capacity, with sheds by the client's send queue, which was nearly empty.
That queue predicted its delay from the last request's delay per byte. After a small request, any block seemed to need seconds. It now sheds only while its oldest request is late.

## Result

Three runs of 15b3203e had the command and the type of machine of the first table, but did not alternate with it. They include other changes of the release.
No commit failed or was uncertain. The p99 of the first 10 s was 6.1, 5.4 and 4.8 s, that of the second 116, 107 and 109 ms, and the warm one 111 to 113 ms. Recovery took 8.0, 7.5 and 7.0 s.
