# Writing an object without joining its parts

## Problem

For each 64 KiB block, a node copied the segment into a zeroed heap array. Each attempt then computed its CRC-32C, and copied it to direct memory. A pack went the same way.
In a profile of release 0.4.0, those passes and the copy into the pack took about 100 of a commit's 839 µs. HTTP and signing took another 105.

## Options

| Option | Verdict |
|---|---|
| Keep `ByteBuffer`, and encode into a pooled direct buffer | It keeps one copy. And the contract never said when a buffer may be reused: an adapter of 0.4.0 may keep it, or call `array()` |
| Netty's `ByteBuf` in the contract | Every adapter would depend on Netty, and gRPC uses a shaded one |
| **`ObjectBody`: buffers, a reference count and a cached checksum** | Chosen. The new overload of `putIfAbsent` defaults to one heap copy, which an old adapter may keep |

The count is needed because a write outlives its result. A hedge wins while the first attempt is still being sent, and a timeout or an early 412 completes a request whose bytes are
still queued. So the operation, each attempt and the socket each hold a reference. A reference that is never released only leaves the memory to the garbage collector.

`ForwardingObjectStore` does not forward the new operations. A subclass that overrides only `putIfAbsent(String, ByteBuffer)`, as the tracing example does, would no longer see the log's writes.
Varve's own wrappers forward them explicitly.

## Result

A profile of one node at 2,667 commits/s of 64 KiB, on a busy machine, while blocks and packs were still on the heap. The node used 506 µs a commit, and the store client's threads a quarter of that.
The change was not timed by itself.

| Work of the store client | µs a commit | Roofline |
|---|---|---|
| Writes to sockets | 49 | 49, for 2.24 times the payload over loopback |
| Replies and the selector | 28 | |
| Copies to direct memory | 16 | 0. Segments and packs have since moved to direct memory |
| Signing | 13 | About 4, with [our own signer](s3-client.md#our-own-signer), which stays rejected |
| CRC-32C, once for each object | 10 | 0. The blocks' checksums have since been combined |
| Building and encoding requests | 14 | |

A request costs about 100 µs apart from its bytes, so [fewer requests](real-size-latency.md) gain more than cheaper ones.

## TLS

With `netty-tcnative` on the class path, Netty uses BoringSSL. In a microbenchmark on a Xeon, AES-128-GCM encrypted 64 KiB in 15 µs with it, 26 with JDK 17 and 11 with JDK 25.
A node sends each block 2.24 times, so that should save about 25 µs a commit on JDK 17. The simulator has no TLS, so no benchmark shows it.
