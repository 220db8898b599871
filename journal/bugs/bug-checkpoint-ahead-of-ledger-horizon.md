# A checkpoint lacked ledger entries that its horizon covered

**Found by** an independent test of the core, as a lead. It was reproduced in virtual time.

**Symptom.** The state at a checkpoint had neither a committed request's entry nor the horizon above it, which R8 takes as proof that it never ran. No wrong answer to a client was shown, because lookups also read the log after the checkpoint.

**Cause.** A trim discarded entries from the index files while a checkpoint from before that trim was still being written.

**Fix.** The discard waits for that checkpoint.

**Test.** `LedgerTest.checkpointKeepsTheEntriesThatItsHorizonCovers` failed before.

**Cost.** The ledger is not trimmed while a checkpoint is stalled.
