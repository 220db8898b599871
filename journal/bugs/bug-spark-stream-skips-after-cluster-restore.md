# A Spark stream skipped changes after its cluster was restored

Found by an independent test of the connectors.

## Symptom

A stream had read up to version 3. The cluster was restored to version 1, and got three more commits. The stream then returned only the last.

## Cause

The checkpoint held only version numbers, which a restored cluster gives to other commits.

## Fix

An offset also holds its version's commit time and the cluster id. A restart compares the time, which a backup and a move keep. If that version has expired, the cluster id must be the same.
A checkpoint of 0.5.0 has neither, and gets them with its next batch. `varve changes` and `varve watch` get only a number from their caller, so they have nothing to compare. After the restore, that caller must use the new connection string, and the manual says to start again.

## Test

`StreamTest.checkpointOfAnotherHistoryIsRefused`, for a new and a repeated batch. Two more tests resume from an expired version and from an old checkpoint.

## Cost

Two reads at each start of a stream. Release 0.5.0 cannot read the new checkpoints.
