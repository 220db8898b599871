# Few busy threads

## Problem

On `bench fleet`, 29% of a node's CPU samples were in the kernel functions that switch and wake threads, and each
context switch came with about 100 µs of CPU time. Nodes used as much CPU at 40,000 commits/s as at 250,000.
[commit-cpu.md](commit-cpu.md) describes the measurements and their limits.

## Changes

Cores and context switches are totals over all processes, on `bench fleet`.

| Change | Threads | Cores | Switches/s |
|---|---|---|---|
| `EventLoopPool` in place of four fixed threads; a keyed commit's log position is read without the event loop | Event loops | 3.0 to 2.2 | 35,000 to 13,000 |
| One thread for all of a client's small requests | Client network | 3.6 to 2.9 | 37,000 to 16,000 |
| Standby updates are written at most every 5 ms | Peer network | 0.58 to 0.52 | 7,000 to 4,000 |
| All of these | Server network | 3.7 to 3.3 | unchanged |
| Three timer threads in place of eight | Simulator timers | 1.6 to 1.0 | 16,000 to 10,000 |

**Event loops.** With shards tied to threads, no thread count suits every load. Many threads each wake for one request.
With four, a node's 11 shards fall unevenly, and by calculation five on one thread exceed a core at peak. The pool keeps
one queue of ready loops, and wakes another thread only when a loop has waited 200 µs. A loop runs serially, but on
changing threads. The cost: the wait is checked only when a loop is submitted or taken, so one long task on an otherwise
idle node delays timers until it ends. Failure detection has its own pool.

**Streams.** `FlushScheduler` spaces a stream's writes by 1 ms for every 256 unanswered calls, up to 3 ms. A lone commit
never waits, and `fleet` has about 110 calls on a stream. Its own gain was not measured.

**One client thread** costs about 7 µs a commit at peak, which extrapolates to a limit of 140,000 small commits/s for
each `VarveClient`. Bulk transfers keep up to four threads.

## Rejected

| Option | Result |
|---|---|
| Two server network threads in place of four | 3.2 to 2.4 cores and no change in latency, but TLS and uploads would have only two cores |
| Moving to the next S3 thread at one queued task in place of four | 1.9 to 2.2 cores and no change in latency |
| Letting every thread poll at 500 µs intervals | Not built. Threads woke only 1,500 to 3,000 times a second each, so it would add delay and save few wake-ups |
| One Netty group for RPC, shards and S3 | Not built. It needs unshaded Netty in the client library, and probes would queue behind shards |

A second attempt, with one log on the node, 10,000 commits/s and four connections. A profile gave the server's network threads
40% of the node's CPU time, of which only 12 points were Varve's own work. Four runs each, rotated over five noisy 8-core machines:

| Option | Node cores | p50 ms | p99 ms |
|---|---|---|---|
| Unchanged | 1.65 to 1.89 | 49.5 to 53.0 | 79 to 83 |
| The client writes at most every millisecond from 32 unanswered calls on | 1.48 to 1.71 | 50.6 to 53.4 | 78 to 83 |
| Two server network threads | 1.22 to 1.79 | 48.2 to 51.3 | 77 to 82 |
| Both | 1.53 to 1.67 | 51.6 to 53.1 | 81 to 84 |
| Native epoll | 1.46 to 1.91 | 48.6 to 52.4 | 76 to 84 |

Coalescing saves about a tenth of the CPU time and adds 1 to 2 ms, and latency is the main number, so none was adopted.

The wrong guess was that wake-ups caused the collapse of `fleet`. The compiler did: see [jvm-options.md](jvm-options.md).
