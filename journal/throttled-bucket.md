# One tenant's uploads on a throttled bucket

**Problem.** Above its rate of writes, a bucket answers 503 to any write. One tenant's uploads had up to 256 writes in flight on each node, and each retried
within milliseconds. Most attempts were then throttled, those of the log too. A commit waits for every earlier segment of its node (R3), so it got the longest backoff of any.

## Decision

An owner has at most 128 uploads in flight on a node, and that limit halves for each 2% of the node's recent writes that the store has throttled, down to two.
The share is the one that already [limits speculation](speculation.md). The limit is a function of it and has no state, so it returns within seconds after the throttling.

`ThrottledBucketTest`, in virtual time: three nodes, 400 writes/s, other tenants with 300 small commits/s, and 256 callers of one tenant with blocks of 64 KiB. One seed.

| The tenant sends | Limit | Others' p99 in the first second, ms | Their p50 and p99 in the next four | The tenant's calls |
|---|---|---|---|---|
| Batches, each with a savepoint | None | 791 | 231, 3,499 | 1,418 |
| | By the throttled share | 162 | 54, 124 | 704 |
| Commits of three blocks | None | 614 | 229, 1,295 | 1,268 |
| | By the throttled share | 594 | 50, 116 | 673 |

The tenant loses half of its throughput, because the log again writes as many segments as it would alone. The first second is slow because its uploads start before any reply.

## Other options

These limited all uploads of a node together. The bucket took 600 writes/s, and each cell has the highest p99 of four periods of 2 s, and the tenant's calls a second.

| Halving for each | Commits of 64 KiB | Of 530 kB | Of 1.1 MB | Batches of 64 KiB |
|---|---|---|---|---|
| No limit | 325 ms, 2,586 | 436 ms, 320 | 423 ms, 315 | 1,267 ms, 403 |
| **2%** | 154 ms, 1,866 | 149 ms, 238 | 208 ms, 312 | 113 ms, 318 |
| 1% | 154 ms, 1,238 | 133 ms, 208 | 176 ms, 293 | 126 ms, 264 |

One limit for the node failed `ConcurrentImportTest`. S3 throttles by prefix, and the uploads to one throttled shard then held the node's last two permits, so every other tenant's uploads waited.

## Limits

- Hundreds of databases that each upload are not restrained, because each keeps two uploads.
- A bucket whose quota the log alone exceeds is slow for everyone: at 200 writes/s, the same small commits had a p99 of 1.7 to 2.3 s without any upload.
- **A limit on bytes is not covered.** If all writes pass one queue of 20 MB/s, 64 callers with blocks of 1.5 MB put five seconds into it before the first reply.
  The others' p99 was 13, 9.5, 5.4 and 1.0 s in successive periods of 5 s, as the measures for [narrow links](narrow-links.md) took effect.
