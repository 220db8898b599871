# CPU for each commit

## Problem

The baseline could not sustain `bench fleet` after a 12 s warm-up. `bench peak` asks for 400,000 commits/s from
32 cores that run the workers and the simulator too, which leaves 80 µs for a commit.

All figures in this entry, [threading.md](threading.md) and [jvm-options.md](jvm-options.md) come from a 32-core AMD
EPYC virtual machine with nothing else running, on JDK 17. **Each is one run of 5 to 9 s**, after 8 to 26 s of warm-up.
The host withheld up to 5 cores, so differences below about 10% mean little. From step 3 on, the runs skipped the final
verification of the store. Changes were measured in groups, and CPU time by thread name separates their effects.

## Roofline

| Work for a commit of 1 KiB | Lower bound, µs | Measured at 310,000/s, µs |
|---|---|---|
| Worker: generate, hash and compress 2,255 bytes, build the request | about 10, for zstd (its share of a profile) | 17 |
| Worker: network thread and deadline polling | 3 ([rpc-batching.md](rpc-batching.md)) | 13 |
| Node: network threads | 2 (the same) | 9 |
| Node: decision, index, flushes and merges | 8 ([index.md](index.md)) | 19 |
| Node: store requests, standby, garbage collection | 1 ([s3-client.md](s3-client.md)) | 6 |
| Simulator | not estimated | 8 to 14 |

A node copies a block six times: socket, gRPC's array, `ByteString`, segment, direct buffer, socket. That is 6 KiB, or
about 1 µs. Copies are not the limit. The profile is flat, and its top entries are first accesses to memory table
records and to requests that another core parsed, which suggests cache misses that the isolated benchmarks do not have.

## Steps, on `bench fleet`

| Step | p50 ms | p99 ms | Node cores | Worker cores |
|---|---|---|---|---|
| 1. Four lock-free event loops, one sender thread for each worker | 134 | 3,095 | 17.6 | 10.2 |
| 2. Inlining limits and huge pages | 51.1 | 89.0 | 10.5 | 7.4 |
| The same with three copies of each segment, under a profiler | 51.5 | 84.9 | 10.6 | 7.1 |
| 3. Event loop pool, one client thread, batched standby updates, large young generation | 51.7 | 83.8 | 9.1 | 6.3 |
| 4. Four copies removed | 50.2 | 81.5 | 8.9 | 6.3 |

In the last run 12 cores were idle, and one store write had p50 41.5 ms and p99 103.9 ms. The model of the write policy
gives 46.9 and 76 ms, so the implementation and the simulator add about 3 and 5 ms.

Step 4 follows an allocation profile: `CRC32C` copied each read-only buffer (5.7% of a node's allocation), values were
serialized to temporary arrays (2.5%), the memory table copied each batch (2.2%), and zstd allocated a worst-case
output array for each block. Its own effect on CPU is within the noise.

## Other workloads

| Load | After step | p99 ms | Node cores | Commits for each node CPU second |
|---|---|---|---|---|
| `peak --rate 250000` | 2 | 155 | 10.9 | 22,800 |
| `peak --rate 310000` | 4 | 153 | 10.5 | 29,600 |
| `peak --rate 365000` | 4 | collapsed to 149,000/s | 13.3 | 11,200 |
| `peak --rate 400000` | 3 | collapsed to 186,000/s | 12.9 | 14,400 |
| `hot --rate 20000` | 3 | 97 | 2.3 | 8,600 |
| `blocks --block-size 65536` | 3 | 146 | 1.2 | 1,700 |

400,000 commits/s is missed, also after step 4 and on JDK 25. It would need about 31 cores. Once a backlog forms, pending
requests survive collections, and the collectors of workers and nodes take 12 cores. No such run recovered. Pauses then
exceed the client's 200 ms failure detection, so re-sends may add load; that was not measured.

## Rejected

- zstd level -1 compressed the benchmark's small blocks to the same size in 11 µs instead of 19 (on a loaded machine).
  It omits Huffman coding, which text needs, so it would tune the product to the benchmark.
- Overwriting database and table heads in place in the memory table would mutate values that readers alias. Not built.
