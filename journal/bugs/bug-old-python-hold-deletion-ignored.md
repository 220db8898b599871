# The hold deletion of an older Python client had no effect

Found by an independent test of the fixes of outcomes, before their release.

## Symptom

`delete_hold` of the client of 0.5.0 succeeded, and the hold stayed.

## Cause

That client sends the log position 0, which the leader took for a position from before the hold.

## Fix

Position 0 counts as absent.

## Test

`DelayedRemovalTest.holdDeletionWithPositionZeroApplies`.
