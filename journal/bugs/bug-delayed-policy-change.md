# A delayed policy change overwrote a later one

Found by an independent test of the operator's tools, as a lead.

## Symptom

A request for a retention of 1 s arrived after a later one for 30 days was acknowledged. The retention was then 1 s. This was reproduced on one shard in virtual time, and not on real processes.

## Cause

`Policies.setPolicy` applied changes in arrival order. R19 covered only drops, expiries and tag deletions.

## Fix

The new rule R33. A change carries a log position, and each setting records the position of its last change, also after a removal. The argument: a call reads its position before it
ends, so every change that begins after that end has a higher one. A deposed leader reports a lower position, which can only cause a refusal without effect. A request without a position
has the time in its id, as in R19.

The record is for each setting, and an equal value passes, so that workers that all set one policy at their start do not fail each other.

An independent review then showed on real processes that a stall can hold the read of the position itself, until after the later change. A setting now records its shard time too, which
is compared with `run_start` as for a drop. The requests of all shards carry the start of their call.

That comparison also needed the times of day to agree, so a later caller whose clock was behind defeated it. Above a difference of 1 s, the shard time now decides alone.

## The other mutations

A delayed commit, restore, database creation or tag creation can also apply after a later call. None of them removes a version, so each can be reverted, and commits and restores have
preconditions. They are unchanged. Transaction steps have their sequence numbers, and the pages of a restore their indexes.

## Tests

`DelayedPolicyTest`, `PrefixPolicyOutcomeTest.changeCarriesLogPosition`, and a rule mutation that `DelayedRemovalTest` detects.

## Cost

One more round trip for each change, and up to four index entries for each policy that ever existed. Of two concurrent changes to different values, one can be refused.
