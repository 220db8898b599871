# A stop that never reached its checkpoints looked clean

Found by an independent test of the core, before release 0.4.0.

## Symptom

Two zones delayed their writes during SIGTERM, or the node was stopped before it had taken over the shards of a killed one. It exited as after a clean stop. With the zones emptied, no database was readable.

## Cause

The [first fix](bug-unfinished-stop-looked-clean.md) counted the final checkpoints that had started. These stops started none.

## Fix

A node that stops while no other can lead assumes that the zones are needed. It reads the roots and the records of their zonal streams, and reports a clean stop only if each is trimmed to its end.

## Test

`CleanStopTest.lastNodeReportsThatItsReleaseDidNotFinish` and `nodeThatStopsBeforeItsTakeoversReportsTheLogOfItsPredecessor` failed before the fix.

## Cost

The last node reads every root. The limit of that phase of its stop is 5 s instead of 4. Of nodes that stop together, one can exit with 1 although a slower one finishes afterwards.
