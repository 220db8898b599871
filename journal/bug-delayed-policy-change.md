# A delayed policy change overwrites a later one

Found by an independent test of the operator's tools, as a lead. **It is open.**

## Symptom

A request for a retention of 1 s arrives after a later one for 30 days was acknowledged. The retention is then 1 s. This was reproduced on one shard in virtual time, and not on real processes.

## Cause

`Policies.setPolicy` applies changes in arrival order. R19 covers only drops, expiries and tag deletions.

## Fix

None was tried. A `resolve` of the first request prevents it.

## Test

`DelayedPolicyTest.delayedChangeDoesNotOverwriteLaterOne` is expected to fail.
