# Readers waited far more than 20 s for zones that disagree

**Found by** an independent test of the log.

**Symptom.** With no node running and two zones in disagreement, a read timed out after 32 s without the cause, and a backup ran for over 280 s.

**Cause.** The wait counted 20 attempts and not their duration. Each later shard waited again, and a backup repeated the whole wait five times for each.

**Fix.** A stream's reader measures the time since it first found the slot undecided, and fails later callers after one walk. It is no longer discarded as idle while it waits. A backup does not retry this error.

**Tests.** `ZoneFailureTest.readOnlyReaderWaitsOnlyOnceForUndecidedSlot` and `backupWaitsOnlyOnceForUndecidedSlot`, which fail without the fix.

**Cost.** None.
