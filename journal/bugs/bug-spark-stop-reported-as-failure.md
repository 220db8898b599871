# Spark reported a stopped stream as failed

Found by an independent test of the connectors.

## Symptom

After `stop()`, `awaitTermination()` threw `STREAM_FAILED`.

## Cause

Spark stops a stream by an interrupt, and recognizes only the JDK's exceptions for it. The client throws its own.

## Fix

The source and the sink convert the client's exception if the thread is interrupted. So they do for the error of a commit that the interrupt cancelled, which an independent test found missing. The test then failed once on a busy machine, with the interrupt status clear. Spark's thread drops a second interrupt while the first is in progress, so the code `ABORTED` counts too.

## Test

`StreamTest.stoppedStreamReportsNoFailure`.
