# An erasure that had waited for hours never ended

**Found by** an independent review of the [wait for a copy's segments](bug-erasure-missed-foreign-stream.md).

**Symptom.** After 4,000 passes of the collector, which take 17 hours, the erasure stayed pending although its cause was removed. An unreachable zone had the same effect.

**Cause.** Each pass that deferred the wait added a future to a chain. Its completion overflowed the stack, and `CompletableFuture` hid that error.

**Fix.** A deferred wait keeps its future.

**Test.** `ForeignStreamTest.waitEndsAfterThousandsOfPasses` failed without the fix.

**Cost.** None.
