# What a small commit costs at a high rate

## Problem

`bench peak` asks for 400,000 commits/s on 32 cores, at 35,000 for each CPU second of the nodes, which is 29 µs a commit. Release 0.4.0 needed about 68 µs at 250,000/s.
The slice and `fleet` [miss their CPU targets](real-size-cpu.md) too. **These targets are still missed.** This entry has the profile, one change that gained a little, and several that did not.

## Method

Unless stated otherwise, figures come from four vCPUs of a busy AMD EPYC virtual machine with JDK 17, which also ran the worker and the simulator. A node had 85 shards, as in a cluster of three.
They are µs of CPU time for each commit, from `/proc/PID/task/TID/schedstat`, without the compilers. Successive runs differed by a fifth, so variants ran either as nodes of one cluster,
or in one node that switched between them every 3 s.

## Roofline

| Operation on that machine | Time |
|---|---|
| A dependent read within 4 MB | 18 ns |
| The same within 16 MB, or any larger range | 154 to 183 ns |
| Moving a cache line between two cores | 282 ns |
| Waking a thread: the waker, and the woken thread | 12 and 14 µs |
| A decision in the [index benchmark](index.md), with one shard | 8 µs |

A virtual machine thus keeps only a few MB in its caches. The state of 85 shards does not fit, and a request passes through three threads. The 29 µs of the target are the 8 of a decision,
about 3 for parsing and sockets, and about a hundred cache misses.

## Profile

Two nodes at 17,500 commits/s each, before the change, with async-profiler 4.4. The whole is 70 µs.

| Work | Share |
|---|---|
| The decision: index lookups 10%, and building and encoding its messages 10% | 20% |
| Applying it: the memory table 3%, the pack 4%, the log 2% | 9% |
| Admission, and the first access to a request that another core parsed | 8% |
| Releasing the reply, through eleven stages of futures | 6% |
| Segments, standby updates, maintenance and wake-ups on the loops | 12% |
| Server threads | 14% |
| Store client | 12% |
| Compilers 7%, collector 5%, flushes and merges 3%, other 4% | 19% |

No Java method has over 2.5%, and in `fleet` 96% of the loops' Java time was in optimized code. Trivial methods stand out where they first touch an object: summing the sizes of a request's blocks took 1 µs.

## The change

| Part | Share of a node's profile: before, and after in another run |
|---|---|
| The decoded values of one-byte keys, such as the ledger horizon, are cached (`SingletonCache`). They are usually absent, so each lookup searched every run | 2.6%, under 0.4% |
| A pack's sizes and owners are arrays, and its bytes by database are summed when it is full | 3.8%, 2.3% |
| The waiters for log positions are a ring buffer in place of a tree (`PositionWaiters`) | 1.0%, under 0.4% |
| A memory table has one arena, and finds its families in an array | 3.3%, 2.9% |
| A segment visits its small blocks once. Records skip empty lists | About 2.5% before. Not profiled afterwards |
| A client does not hash an overdue call, whose lock the JVM then had to inflate | 1.2% of a worker before. Not profiled afterwards |

Together, in two clusters of one old and one new node that exchanged their shards, the loops took 42.0 and 38.4 µs before, and 36.5 and 36.3 after. The whole node took 72.4 and 64.6 before, and 65.8 and 65.2 after.
**The gain is about a tenth of the loops' time, and for the whole node within the noise.**

## What failed

The wrong guess was that batches would amortize the misses, as [an earlier entry](real-size-cpu.md#what-is-left) expected. With a **loop tick**, a shard starts its new requests only at multiples of an interval. With a
**socket tick**, the server's threads poll only then. The variants also add loop threads more slowly. Each cell is the median of three periods in one node, and periods of one variant differed by up to a third.

| Variant | `peak` at 42,000/s: node, loops | `fleet` at 13,333/s | The slice at 2,667/s |
|---|---|---|---|
| Unchanged | 48, 30 | 111, 59 | 426, 153 |
| Loop tick of 2 ms | 47, 29 | 100, 54 | 412, 140 |
| Loop tick of 10 ms | 47, 27 | | |
| Socket tick of 1 ms | | 112, 59 | 402, 141 |
| Socket tick of 2 ms | | 104, 58 | 353, 130 |
| Socket tick of 4 ms, and fewer loop and store threads | | 100, 53 | 402, 144 |

Even five requests in each turn of a shard save only a tenth of the loops' time, so most misses are on data of the request and of its database, which no batch shares. A socket tick saves the server's threads a
fifth to a third, but delays both a request and its reply. Neither was adopted.

| Other attempt | Result |
|---|---|
| Prefetching twice as far ahead of allocations, for writing | 79.8 µs against 80.8 |
| Traps and more inlining | 73.9 µs against 80.8, with 40% more compiler time. [A failover needs the present options](jvm-options.md#traps) |
| Is the heap the limit? Two nodes with an eleventh of the heap, the shards and the rate of `peak` | No. Nothing was shed, the p99 was 127 ms, and the live heap after the load was a fifth of its limit |

## At full size

Six runs on an idle 32-core AMD EPYC virtual machine, with the change above. Each has a warm-up of 32 s and a window of 12 s, and none was verified. The three nodes of a run could have different variants.
**No run sustained 300,000 or 400,000 commits/s.** With the defaults, an offer of 400,000/s gave **290,000/s, at 18,000 for each CPU second** of the nodes, with a mean of 180 to 213 ms inside a node.

| Cores in that run | |
|---|---|
| Nodes | 16.3: loops 8.6, server threads 2.7, collector 2.2, store client 1.1, flushes and merges 0.9 |
| Workers | 12.1: senders 4.4, collector 3.6, network 2.4, timers 1.2 |
| Simulator | 1.9 |

The machine is full, and the workers are part of the limit. Without a backlog a worker needs about 20 µs a commit. Here it needed 40 to 60, because its collector and its timers grow with the calls that wait.
So an overload sustains itself. Even without that, 400,000/s would need about 33 cores: 22 for nodes, 8 for workers and 3 for the simulator.

The second wrong guess was that a shard's state suffers from moving between the pool's threads. Each row is one node in one run, and is compared with an unchanged node of the same run.

| Variant, at an offer of 300,000/s | Node, loops | The unchanged node |
|---|---|---|
| Shards are fixed to four threads | 67, 35; it shed 13 times as many requests | 62, 36 |
| A thread is added after 4 ms in place of 1, and at most one each millisecond | 61, 34 | 62, 36 |
| A thread prefers the loops that it ran last | 62, 34 | 62, 34 |
| Loop tick of 5 ms | 58, 32 | 62, 34 |

Two runs that combined these at 400,000/s acknowledged 220,000/s, while the host withheld over a tenth of the CPU time. None was adopted.

In one run of the slice, the unchanged node took 507 µs, and the compilers another 39. A node with a socket tick of 2 ms took 455, and one with a single server thread 466. Both also used fewer store threads.
Their commits took 2 and 4 ms longer inside the node, and their loads differed by up to a tenth. Neither reaches 400 µs, and the p99 is the main target, so the defaults stay.

## What stands in the way

A commit is parsed into objects, copied into other objects twice on its way in and three times on its way out, and converted to records by builders. Each step costs 1 to 2%.
Halving the total needs a separate path for plain appends, which reads the request's bytes in place and writes its records directly, on the thread that received it.
That would be a second implementation of the ledger's and the catalog's rules, and was not built.

## Large blocks against SlateDB

`WritePolicyModel` on the `s3-wide` profile, in virtual time, gives `blocks --block-size 65536` a p50 of 40 ms and a p99 of 79 ms, and `hot` 21 and 43 ms. Segments of 1 and 2 MiB gave 75 and 80 ms, so the default stays.
SlateDB had [228 to 251 ms and 165 to 321](peers.md) in earlier runs. The model has no CPU time, so these are lower bounds.
