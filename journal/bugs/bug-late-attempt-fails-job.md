# A late copy of a conflicting commit failed its job

Found by an independent test of typed tables.

## Symptom

A replacement failed with `TRANSACTION_FENCED` after it had restarted.

## Cause

The late copy's refusal was recorded under the job's request id, and replayed to the next attempt.

## Fix

For a job that retries conflicts, a commit from before a rollback is not admitted, and leaves no record. The same holds for one from before
further batches, which would have recorded `JOURNAL_MISMATCH`.

## Tests

`ReplayScenarioTest.lateCopyOfConflictingCommitDoesNotFailJob`.

## Cost

None.
