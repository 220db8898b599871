# Two large commits of one database deadlocked over memory

**Found by** an independent review of the memory fixes, as a lead from reading. It expected the timeout to end the wait. It does not: a blocked queue has no timer, and a commit that has begun never expires.

**Symptom.** Three transactions of one database with journals of 59 MB committed at once, and did not finish. Every other large index read of the node would wait behind them.

**Cause.** One commit got the overdraft of `index_reads`, and was then blocked by its database's active commit, whose next step waited for that memory.

**Fix.** A read that has waited 500 ms for its next turn gives up its pages if another read waits for memory. It loads them again when it continues. This covers every blocker, also the backlog of checkpoints.
Releasing at once, or without a waiter, was rejected: a large commit could then lose its pages to each smaller one.

**Test.** `LargeMetadataTest.commitsOfOneDatabaseDoNotDeadlockOverMemory`, which fails without the fix.

**Cost.** Repeated store reads while the stage is full.
