# A file store exhausted direct memory in plain use

Found by an independent test of the core.

## Symptom

On `file://`, a node with 128 MiB logged hundreds of `OutOfMemoryError`s for blocks of 4 MB, and scans took minutes or failed.

## Cause

The JDK passes a heap buffer to a file through a direct buffer of the same size, which the thread then keeps. The adapter has 32 threads. An `Error` also left the operation incomplete until its timeout.

## Fix

The adapter reads and writes 128 KiB at a time, without joining a body's parts, and reports an `Error` at once.

## Test

`FilesystemObjectStoreTest.largeObjectsLeaveNoLargeDirectBuffers`.

## Cost

A write of 4 MiB took 6.8 to 8.7 ms instead of 6.3 to 7.1, and a read 1.6 to 2.1 instead of 2.5 to 3.0. Those of 4 KiB stayed at about 1.1 and 0.3 ms (medians of three alternating runs on a busy machine).
