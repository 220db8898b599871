# Buffers of a fixed size ended a node with a small heap

Found by a review of the [holders outside the memory pool](bug-unbounded-memory.md#holders).

## Symptom

Two nodes with 1 GiB wrote a log while their checkpoints were throttled, and were killed. With 192 MiB, both ended with `OutOfMemoryError` while they replayed it. With 256 MiB they survived, with up to 215 MiB in use.

## Cause

The pool and the two main caches are shares of the heap, and leave a quarter. The segment cache (64 MiB), large footers, first reads of segments, merged reads of pack rebuilds,
validated schemas and updates for a standby (32 MiB each) had fixed limits.

## Fix

Below 1 GiB, `HeapLimits` reduces those limits in proportion to the heap. The same run with 192 MiB then ended with no exit, and had no backlog about 55 s after the restart (one run on a busy machine).

## Test

`SmallHeapTest` replays a log of 128 MiB in a process with 96 MiB, which ended with `OutOfMemoryError` without the fix. It does not isolate the limits of merged reads, schemas and updates.

## Cost

None from 1 GiB on. With less, shards share fewer reads of a log, and a slow standby misses updates sooner. Neither was measured.

## A heap below 128 MiB

A node that leads 256 shards keeps 27 MiB alive without any backlog, and G1 allocates in regions of 8 MiB. Neither shrinks, so the last quarter of a very small heap does not hold them.
With 64 MiB, a node took over 256 shards with a short log, but ran out of memory with 96 MB of records. With 96 MiB it led 209 of them after four minutes, on busy cores. With 128 MiB it survived, but 76 of 1,200 commits waited over 30 s for their shards (one run each).
So since 0.5.0 a node refuses to start with less. A reader of the store refuses less than 64 MiB, with which `SmallHeapTest` replays its log. With 32 MiB it ran out of memory.
