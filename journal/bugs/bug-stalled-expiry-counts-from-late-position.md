# A stalled expiry or tag deletion removed what was created after its start

Found by an independent review. Release 0.3.0 has it too.

## Symptom

An `expire --keep-versions` whose link stalled from its start removed versions that were committed 3 s later. A `tag delete` removed a later tag of the same name, whose version then expired.

## Cause

Both used only the log position, which such a call reads after the stall.

## Fix

For a call that is over a second old by `run_start`, the leader subtracts that age from its time of day. The time in the request id may raise the result by up to a second, because a slow reply makes `run_start` too early. Later versions are kept, and a later tag refuses the deletion.

The shard time in a manifest cannot be used, because it omits the clock's stops, which `run_start` includes.

[A later fix](bug-briefly-stalled-removal.md) extends this to calls that are at most a second old.

## Test

`StalledExpiryTest.expiryOfIsolatedProcessCountsFromVersionAtItsStart` and `DelayedRemovalTest.tagDeletionOfIsolatedProcessSparesNewTag` failed before the fix.

## Cost

A delayed expiry searches the manifests. After a reply that took over a second, or with a wrong clock, it can keep more versions than asked, and a tag deletion can be refused without effect.

Release 0.5.0 replaced this with [another design](../conditional-removals.md).
