# A transaction with a saved id could not commit after a failed batch

Found by an independent test of the core.

## Symptom

After a rollback and new batches, the commit got `REQUEST_CANCELLED`. A replaced owner's failed batch cancelled its successor in the same
way.

## Cause

A plain error first resolves the identity, and only a key could exempt the owner.

## Fix

A cancelled id can exempt the owner's transaction. While that is open, a lookup says "not found" and another run is uncertain. Any other
resolve ends the exemption. A replaced owner with a saved id reports an uncertain outcome, and cancels nothing.

## Tests

`ReplayScenarioTest.failedBatchLeavesSavedIdOnlyToItsTransaction`, `resolveEndsExemptionOfSavedId` and `replacedOwnerDoesNotCancelSavedId`.

## Cost

The field `LedgerEntry.exempt_transaction_id`. A leader of 0.3.0 ignores it, and refuses the commit.
