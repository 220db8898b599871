# The attempts of ended operations exhausted the heap or direct memory

Found by independent tests of limits and of the core, as three bugs.

## Symptom

- While the store's replies to writes were lost, nodes with 512 MiB and 30 commits of 4 MB a second ended with `OutOfMemoryError` within seconds.
- So did a node that served 40 reads of 4 MB a second, while 40% of its store reads hung.
- After one zone had been silent for 8 s, a node with 128 MiB had no direct memory until its restart.

## Cause

A read-back, a hedge or the other zones ended the operation, and its caller released its reservation. The unanswered attempts kept the body, the result or a buffer of their own for 10 s or more, and nothing counted that.
The S3 adapter also copied a whole body to direct memory for each attempt. `ChunkPool` then kept up to 128 MiB of free chunks, whatever the heap.

## Fix

`AttemptGroup` [counts and cancels](../store-attempts.md) those attempts, and the hedges of reads count too. A read-back that hangs keeps no body. The adapters copy 128 KiB at a time, and the free chunks are at most an eighth of a small heap.

## Test

`StoreAttemptTest.endedWritesKeepABoundedNumberOfBytes` and `readThatHangsRepeatedlyKeepsAtMostTwoAttemptsAndNoneAfterItsEnd` fail without the fix. No test isolates the read-backs or the free chunks. The three reproductions on real processes pass.

## Cost

Each cancellation closes a connection.
