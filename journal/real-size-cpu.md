# CPU time of a real-size commit

## Problem

The slice (`bin/varve bench fleet --block-size 65536 --rate 8000`) took 890 µs of node CPU time for each commit. The target is 400, and the bytes need about 70:
one receive, 2.24 sends and one checksum. A node made 9.2 copies of a block in user space and 3.2 passes for checksums. [Trusted blocks](trusted-blocks.md) removed the decompression.

**The target is missed.** The figures below say where the rest is.

## Method

Two machines gave very different figures for the same code:

- **Shared:** five vCPUs of a busy Intel Xeon virtual machine ran one node with 85 shards at 2,667 commits/s, its workers and the simulator. Each figure is one run. They agree within about 3%.
- **Idle:** a 32-core AMD EPYC virtual machine ran the slice with `--precompressed --store-discards-bodies` on 13 cores, beside `fleet` with small blocks on the other 19. Old and new alternated three times, with windows of 30 s.
  That confinement disturbed the slice's latency, and overloaded two of the old runs, so only CPU times are given.

CPU time by thread comes from `/proc/PID/task/TID/schedstat`, and profiles from async-profiler 4.4.

## Where the time goes

| Threads, µs for each commit | Shared, before the changes below | Context switches for each commit | Idle, after the first three | Idle, small blocks |
|---|---|---|---|---|
| Server network | 137 | 1.25 | 200 | 54 |
| Event loops | 126 | 0.87 | 200 | 85 |
| Store client | 137 | 0.64 | 160 | 37 |
| Background | 47 | 0.11 | 10 | 3 |
| Compilers | 12 after 90 s, and 150 between 30 and 45 s | | 42 | 7 |
| Garbage collection | 14 | | 9 | 5 |
| Peer network and control | 5 (no standby) | | 34 | 10 |

On the shared machine, about half of the time of Varve's threads was compiled Java code, a fifth the kernel, and the rest copies, checksums and dispatch stubs. Apart from the copies, no Java method of a commit exceeds 5 µs. A decision
takes about 35 µs, against 8 in the index benchmark, and each step is slow by a similar factor. So the likely cost is that a thread wakes for one request, on a core with cold caches.
The idle machine supports this: in the runs that were overloaded, and so had larger batches, the server's threads fell from 200 µs to about 135.

## Changes

| Change | Gain by itself |
|---|---|
| A segment sends its large blocks from the pack's reference-counted chunks (`ChunkPool`). The CRC-32C of a segment, pack or upload is combined from those of its blocks (`Checksums`) | Idle: 674 µs in the one old run without overload, and 651 to 658 after. The store client and the background threads each fell by about 11 |
| Network threads sleep until a timer is due. Netty rounds its timeout to the nearest millisecond, and so polled in a loop for the last half | Small blocks only. Shared: that loop was 14 of the 41 µs of the server's threads. Idle: they fell from 61 and 62 µs to 52 to 56, but the nodes only from 8.2 to 8.4 cores to 8.2 to 8.3 |
| HTTP decodes long base64 fields with the JDK, and counts tokens by table | Shared, with TLS, in a new JVM: 1 MiB of random bytes took 52 ms of CPU time and now 31, and 4 MB 165 and now 94 |

A block is now copied three times in user space: to the network thread's buffer, to the request's array and to the pack's chunks. It is read once for its checksum.
Since the object's checksum derives from the worker's, a store that checks it, as Amazon S3 does, also refuses a block that the node's memory has damaged, or a chunk that was reused too early.

A chunk has its own reference count. With one count for each pack, a single stalled write of a segment would keep eight packs of 8 MiB.
Blocks below 16 KiB are still joined for each write, because a segment has hundreds of them.

## What failed

All on the shared machine. Gains below about 5 µs are within the noise.

| Attempt | Result |
|---|---|
| Keeping a block in direct memory from the socket on | Not built. protobuf 4.36 copies a direct buffer into an array, so blocks would have to travel beside their request through routing, forwarding and uploads |
| One array for each large message, which the parsed request aliases | No gain. The JVM zeroes that array, which probably costs as much as the cached copy that it saves |
| Socket reads of up to 512 KiB, in place of 64 | No gain. With TLS it cost 30 µs, because gRPC's allocator freed and zeroed a chunk of its pool again and again |
| Reads of 192 KiB, and a composite buffer for HTTP/2 frames that span TLS records | It removed 12 µs of copies, and the threads took no less: 203 µs, against the 224 of the previous attempt less its 30 |
| Waking the network thread only after all shards have released a segment's replies | No gain, and 1.20 context switches in place of 1.25 |
| Compiling with C2 after a fifth of the usual invocations | No gain. More methods then qualify, so the compiler stays as busy |
| Enabling [traps](jvm-options.md#traps) | 495 µs |
| JDK 25 | 495 µs. JDK 17 took 468 to 504 in four runs of similar builds |

One wrong guess was that TLS from workers still needed a native provider. gRPC's shaded Netty already uses BoringSSL. TLS adds about 60 µs to the server's threads, of which AES is 8; the rest is its record layer and copies.

Blocks of 2 MB over TLS took 110 µs of the server's threads for each 64 KiB, so large messages have no cliff there. HTTP remains the slowest path: two passes of the JSON reader are now half of its time.

## What is left

Only batching can amortize the wake-ups. Polling the sockets once a millisecond would save an estimated 80 µs, and [cost 2 ms](threading.md#options) of a latency that has no such margin, so it was not built.

Draining the sockets just before each segment is cut would cost commits no latency, but reads and the first call of a keyed commit share those connections.

## A lightly loaded leader

On 300 hosts, about a hundred leaders get 400 commits/s each. One such node took about 930 µs for each commit, of which the compilers were 180 in its first two minutes, and its three kinds of busy threads 700.

Runs on a shared machine differed by a sixth. So each comparison ran two nodes at the same time on the same two vCPUs, each with its own simulator and 100 clients (`bench machine --rate 400 --shards 3`).
Each row is one such pair, with a window of 40 to 45 s after 50 to 70 s. The two compilers saturated those vCPUs for the first minute, which makes a wake-up cheaper than on an idle core.

| Change | Network, loop and store threads, µs: without, with | Whole node | Decision |
|---|---|---|---|
| The server's network threads run a loop themselves while the pool is idle | 1,007, 974 | 1,534, 1,526 | Not adopted |
| The store client's threads do so too | 776, 758; again 1,009, 984 | 1,166, 1,175; again 1,653, 1,377, by the compiler | Not adopted: 2 to 3% does not pay for running decisions in front of probes, and under a caller's locks |
| JDK 25 | 841, 848 | 999, 984 | No difference. Run either |
| Traps enabled | 791, 757 | 956, 901 | They stay off, [for the first failover](jvm-options.md#traps) |
| The JVM's default limits on inlining | 859, 1,027 | 1,108, 2,444 | The lower limits stay |
| No optimizing compiler | 867, 1,656 | 1,083, 1,805 | It stays. Alone on its vCPUs, a node without it took 0.6 cores in place of 1.1 for the first 20 s, and 0.5 in place of 0.35 afterwards |

The prototype of the first two rows was 15 lines in `EventLoopPool.SerialLoop.submitIfInactive`, which ran the batch on the submitting thread.

**What stands in the way.** The profile of that leader is flat. The kernel has 32% of the time outside the compilers, and half of that is putting threads to sleep and waking them. Interface dispatch has 4%, the copies
in user space 2%, and no Java method over 0.5%. The largest parts that could be replaced are the SDK's request signer (4%) and the parsing of requests (3%). Reaching 400 µs
needs fewer leaders with larger batches, or a shorter path than gRPC and chains of futures. No local change gives it.
