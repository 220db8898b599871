# A cluster restore succeeded without restoring anything

Found by an independent test of the operator's tools.

## Symptom

A node and a restore started on one empty store. The node created an empty cluster, the restore failed, and its rerun exited with 0.

## Cause

Each checked that the store was empty, and then created a different key. The rerun took any `cluster` object for its own last write.

## Fix

Both now first create the root of shard 0, and the loser stops. The rerun compares the cluster id with its marker.

## Test

`RestoreIntegrityTest.restoreAndNodeNeverBothInitializeAStore`, which failed without the fix.

## Cost

Two more requests.
