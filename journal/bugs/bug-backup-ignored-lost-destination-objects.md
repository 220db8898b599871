# A backup or a restore succeeded although its destination had lost objects

Found by an independent test of the operator's tools.

## Symptom

The destination's server restarted without its volume during a run. `backup create` exited with 0 and replaced the good backup with one that could not be restored. `backup restore` created a cluster that failed `fsck`.

## Cause

Each object was confirmed when it was written or reused, and never again. MinIO also confirms the swap of an absent key, so even an emptied destination accepted the last write.

## Fix

Before it publishes, a run reads its head and lists the destination for every object that it wrote or reused (`RequiredKeys`). A restore does that before it writes `cluster`, and reads a root afterwards.

The suggestion was to verify the server by the head object. That would miss a lifecycle rule, an operator's deletion and the other adapters.

A restore that loses the race against a starting node now also deletes its marker.

## Test

`BackupDestinationTest.publishesNothingAfterTheDestinationHasLostANewObject` and `restoreCreatesNoClusterAfterTheDestinationHasLostAnObject`; `ClusterBackupTest.refusesToPublishInADestinationThatWasEmptied` and `restoreThatLosesToANodeLeavesNoMarker`.

## Cost

One more listing of the destination, and 8 bytes of memory for each object. The time was not measured.
