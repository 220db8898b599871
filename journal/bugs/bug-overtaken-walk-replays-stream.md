# A read during a takeover replayed the failed leader's whole stream

Found by `StabilityTest.crashCostsOneReadOfTheStream`, after a change of the random sequence.

## Symptom

A node that had just taken five shards read about 750 slots of the old stream, and a read took 1,106 ms in virtual time.

## Cause

A read had begun a walk on the standby, and the takeover finished first. A tail keeps its progress for one epoch only. Once the new epoch had a section,
the walk continued from the first slot of the old extent.

## Fix

An extent is not read if the tail has reached the first position of a later one, as was already so for closed extents.

## Test

`OvertakenWalkTest`, which failed without the fix.

## Cost

None.
