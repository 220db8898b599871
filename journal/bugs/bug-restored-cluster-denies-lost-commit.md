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

**Proof that the restored cluster cannot fix it.** Take a backup at 10:00, its restore at 10:01, and an id X whose time is T, any time after 10:06.

1. In run A, a host whose clock reads T issues X at 10:00:30, and the source commits it. The source and that host are then lost.
2. In run B, a host with a right clock issues X at T for the restored cluster. The request is lost, and so is that host.
3. In both runs, a third host with a right clock resolves X just after T.

The backup precedes X, so the restored store is equal in both runs. So are all messages and all clock readings of the surviving processes. X is any valid UUID, so no mark in it tells the runs apart. Hence both get one answer.
A requires "uncertain". B requires "cancelled", because `resolve` is final and an outcome is uncertain only for the listed reasons. As T is arbitrary, no window or bound on leads serves both.
Only excluding run A helps, which is the refusal above. It cannot cover a source of 0.1.0 to 0.3.0, and it would stop the clients of those releases whose clock is ahead, although they work today and may never be restored.

For one ledger retention after a restore, a keyed request without an id passes no fence, and its error asks for an id. The first version accepted the fence's own position, which a position of the source can equal. Tagging positions with the cluster would spare the id, but released nodes compare them as numbers.

Both changes only turn an answer into an uncertain one, so they weaken neither R8 nor R10.

## Test

`RestoredOutcomeTest`. Two cases failed before, and the one with six minutes is expected to fail.

`RestoredFenceTest` shows the equal position, and failed before.

## Cost

In those five minutes, only a re-send settles a request that never arrived. An HTTP worker needs a request id to rerun a fenced job after a restore, so the example worker now sends one.
