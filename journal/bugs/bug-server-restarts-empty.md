# A running node accepted a server that had restarted empty

Found by an independent review of the fixes for stores.

## Symptom

An S3-compatible server ran without its volume for 10 s. The node acknowledged about 80 commits into it, and 6 of 8 databases were unreadable once the volume was back.

## Cause

Only the start of a process verified the store. An empty server accepts every create.

## Fix

`VerifiedServer` withholds replies after a silence of 250 ms, until it has read the partition's marker or the `cluster` object again. The read runs beside the request. A busy process also checks each second, without waiting.

A check for each write was rejected: one slow key would then stall every log of a busy cluster. A check for each connection misses a server behind a gateway. What remains is a switch with no silence, for up to a second, and a server that returns with an old copy of its disk. No reply identifies its server, so only a read beside each write could close that. [A later fix](bug-server-switch.md) added such a read.

## Test

`PartitionLayoutTest.runningProcessRefusesAServerThatRestartedEmpty`, which failed without the fix, and `VerifiedServerTest`.

## Cost

Only for S3 with an `endpoint`: one read a second for each server, and one beside the first request after a pause. An idle node then needs that read to commit. Not measured.
