# Nodes that stopped in quick succession left commits only in the zones

Found by an independent test of the log, before release 0.4.0.

## Symptom

Three nodes got SIGTERM 0.3 s apart. After the zones were emptied, up to 6 of 24 databases were unreadable.

## Cause

A node released its shards to a target that had begun to stop too. Neither led them afterwards, so nobody wrote their [final checkpoint](bug-stopped-cluster-needed-its-zones.md).

## Fix

A stopping node with log stores takes back each shard whose takeover was not confirmed. It then hands it to another node, or writes that checkpoint.

## Test

`StaggeredStopTest` fails for 9 of its 12 intervals without the fix.

## Cost

Such a stop takes one more takeover. Not measured.
