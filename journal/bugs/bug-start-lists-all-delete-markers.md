# No node could start on a versioned bucket after eight node-days

Found by an independent comparison with the vendors' behavior.

## Symptom

On MinIO with 1.4 million delete markers, each start failed with `S3 list of probe/ failed: timed out`.

## Cause

Behind an `endpoint`, a node deletes two marker keys under `probe/` each second. The start-up probe listed that whole directory, for which the server scans every delete marker.

## Fix

The probe has a directory of its own, and lists only that.

This remains open for a store with several endpoints, where `MarkerComparison` must find the markers of all processes. A fix needs markers that are replaced in place, which changes R30. An erasure's listing of `log/` also scans delete markers.

## Test

`StoreProbeTest.listsNoDirectoryOfAnotherProcess`. `partitionedStoreListsNoDirectoryOfAnotherProcess` is expected to fail.
