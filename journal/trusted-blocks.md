# Not decompressing trusted blocks

## Problem

A node decompressed and hashed every block, to prove that it matches its hash and size. On `fleet --block-size 65536` that was 142 of 839 µs for each commit.
The benchmark's default content is unusually cheap to decompress, and hid most of the cost: with JSON lines, a commit took about 1,300 µs.

Thread CPU time for 64 KiB of stored bytes, on an Intel Xeon virtual machine at 2.1 GHz with JDK 17:

| Operation | µs |
|---|---|
| CRC-32C, cached and uncached | 1.5, 8.2 |
| XXH3-128 of the 139 KB of default content, in one call and as a stream | 24, 42 |
| zstd decompression, default content and JSON | 30, 459 |
| The verification of release 0.4.0, default content and JSON | 90, 574 |

## Options

Prototypes on two nodes at 5,333 commits/s, in node µs for each commit:

| Option | Default content | JSON | Verdict |
|---|---|---|---|
| Release 0.4.0 | 701 to 727 | 1,210 | |
| One zstd call, no copy of the frame, one hash call | 669 | not measured | Kept, for every block that is still verified |
| No decompression | 528 | 529 | Kept, for trusted callers |
| Verification by the worker's local node | not built | | It moves the cost and adds a hop to each commit |

In a loop over 64 blocks on a busy machine, the single call lowered the verification of 67 KB of binary content from 50 and 75 µs to 31 and 42, in two alternating runs.
For 52 KB of JSON it went from 364 and 384 µs to 373 and 318. zstd's entropy decoding is the cost for JSON, so no cheaper verification can approach the CRC.

## Design

- **The checksum is the caller's statement that the frame is valid.** The Java client adds it to a frame that it compressed, and to a supplied zstd frame after it has
  decompressed that. A supplied frame that does not match is sent without a checksum, so the node refuses it with the error of earlier releases. The Python client sends no raw blocks.
- **Trust is a property of the token,** and `Authorizer` writes the token's name into the request. A request that bypasses it, as in an embedded node, has no name and is verified.
  The first design had `Authorizer` remove the checksums of untrusted callers. Any path that missed it would then have been trusted, and it could not tell a failed sample from another invalid argument.
- **The sample is a count, not a random draw:** the first 8 requests of a token, and every 128th. It costs 4 µs for each commit of JSON, and tests can name the request that fails.
- **A failed sample suspends the trust for an hour,** from the last invalid block. Hundreds of hosts share a token, so a permanent suspension would double a node's CPU time until its restart.
- **Each node that receives a frame checks the CRC,** a leader too, while the bytes are still in its cache. The decision then uses that value, so the stored checksum comes from the worker and covers the whole path.

## Result

One node at 2,000 commits/s of 64 KiB, on five vCPUs of a busy machine, took 417 µs for each commit of JSON and 434 for the default content, without its compilers' time.
Each figure is the last 10 s of one run. So the content no longer matters to a node. [The rest of its time](real-size-cpu.md) is a fixed cost.

## What is weaker

A defect in a trusted worker can commit a block whose frame does not match its hash. Readers verify the hash, so they fail and never get other content, and `fsck` reports the block.

A re-send can now be refused as invalid after an earlier attempt was accepted, because only one of them was sampled. P3 holds: R11 already treats `INVALID` after an unanswered attempt,
or for a key, as no proof about other attempts.
