# A restored database trusted its source's ids and positions

The manual admitted both, and an independent test of the operator's tools showed them.

## Symptom

`resolve` reported a lost commit as cancelled if its id came from a clock that was ahead. A keyed re-send without an id committed after its key was resolved.

## Cause

Neither an id nor a log position names its cluster.

## Fix

`resolve` of an unknown id is uncertain if the id's time is less than five minutes after the restore. A re-send still runs, once.

**A greater lead remains open.** An id is made without a cluster. One that the source committed after the backup, and one that a right clock issues after the restore, can be equal, and the restored
cluster has the same state for both. So either the source refuses the first, or `resolve` never cancels the second. The refusal was built, for ids over five minutes ahead of all the leader's clocks.
It stops every commit of such a client, and failed eight cases of `WrongClockTest`, `ClusterBackupTest` and `DatabaseBackupTest`, so it was removed. The other choice takes the final answer from every
restored database for good. "Cancelled" is true of the restored data: the commit is absent, and will not apply.
A longer window W only moves the limit: an id with a lead above W is still denied, and for W after each restore no request that never arrived can be cancelled.
The leads in the backup's ledger give no bound either, because a clock can jump after the backup.

For one ledger retention after a restore, a keyed request without an id passes no fence, and its error asks for an id. The first version accepted the fence's own position, which a position of the source can equal. Tagging positions with the cluster would spare the id, but released nodes compare them as numbers.

Both changes only turn an answer into an uncertain one, so they weaken neither R8 nor R10.

## Test

`RestoredOutcomeTest`. Two cases failed before, and the one with six minutes is expected to fail.

`RestoredFenceTest` shows the equal position, and failed before.

## Cost

In those five minutes, only a re-send settles a request that never arrived. An HTTP worker needs a request id to rerun a fenced job after a restore, so the example worker now sends one.
