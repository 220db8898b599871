# Stores with a limit for each key, and idle watches

## One write a second for each key

Cloudflare R2 documents that limit, and answers 429 above it. Behind a proxy that enforces it, the start-up probe failed. With the limit enabled later, 51 of 58 swaps of the stream record were refused.

| Option | Assessment |
|---|---|
| A parameter of the URI | The default would stay broken |
| The probe detects the limit, and the stream's publisher slows down | Roots, revision records and every other command would each need the same |
| **The S3 adapter spaces the writes to each key, after a 429 for a key that it has just written** | Chosen. Amazon S3 throttles with 503, so it is unaffected. A wrong guess lasts ten minutes |

The node then started, and at most two swaps were refused in 10 s of commits. The stream record lags by a second on such a store (S14). Failovers there were not measured, and nothing ran on R2 itself.

## An idle watch

`watch --store` walked the log five times a second, and each walk listed its tail (S15): 73 listings and 1,173 reads in 20 s, or 108 USD a month on S3.

A watch that waits now lists once a minute, and polls a quiet shard once a second: no listing and 596 reads in 20 s, or 30 USD. Each figure is one run.

**Why S15 may be weaker here.** The listing only finds segments beyond one that the store has lost, and that the stream record does not cover yet. A walk without it still reads a durable prefix of the log.
A watch returns the versions that follow a given one, and never claims that one is the latest. So it can only be late, by a minute, and only after such a loss. A watch with no waiting time, any failure and any
witnessed position that the prefix lacks take the full walk, and the poll renews no read lease. A rule mutation removes the periodic listing, and `LostSegmentTest` detects that.

Holding the reply for longer would not have helped, because a client's poll waits for only a second.
