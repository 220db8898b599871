# An offset's value outlived an erasure

Found by an independent test of the operator's tools.

## Symptom

The lookup of a refused commit quoted the value after its database was erased.

## Cause

The ledger stored the message of the refusal.

## Fix

The recorded message has no values. The first reply still has them. Entries of 0.3.0 stay until the ledger is trimmed.

## Tests

`ReplayScenarioTest.recordedOffsetConflictHasNoValues`.

## Cost

A replayed offset conflict has a shorter message.
