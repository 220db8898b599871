# A stop that left commits in the zones looked clean

Found by an independent test of the operator's tools, before release 0.4.0.

## Symptom

With store writes of 2.4 s, the last node exited as after a clean stop. With the zones emptied, no database was readable.

## Cause

The time limits of the stop discarded the result of its checkpoints and of its trim.

## Fix

The node logs an error and exits with 1 unless its stream is trimmed and ended. The limits stay, because a supervisor would kill it anyway.

## Test

`CleanStopTest.lastNodeReportsThatItsCheckpointDidNotFinish`. `StaggeredStopTest` checks that a clean stop reports nothing.

## Cost

`NodeServer` has one more method.
