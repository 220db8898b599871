# An absent volume read as an empty store

Found by an independent test of the stores and one of maintenance.

## Symptom

After an unmount, `store check` or a second node created the directory again, and the running node acknowledged commits into it. They vanished at the remount. A sweep during the absence listed nothing, so an erasure was reported complete with its blocks still stored.

## Cause

Every operation resolved its path anew, and took a missing root for a missing key.

## Fix

`RootIdentity` pins the inode number of the root and a random `.id` file. Each operation checks both before it starts, which protects another store at that path, and again before its result counts. The id alone misses a copy, and the inode number alone misses a new directory that reuses it.

Rejected by argument: holding the directory open makes a plain unmount fail, and Java cannot create a link relative to an open directory. Resolving each path through a symbolic link to `.` would be atomic, but sends copying tools into a loop. The device number can change at a remount of the right volume.

An absence that begins and ends inside one operation is not seen. A process that starts during the absence cannot tell it from a new store. A deleted `.staging` stopped all writes, and is now created again.

A replaced disk cannot be told from an absent one. So a `file://` log zone that returns empty delays erasures until the nodes restart, as their error says. An independent review found that; it is kept, because the alternative reports an erasure over an absent volume.

## Test

`AbsentVolumeTest`. All six cases failed without the fix.

## Cost

Two `stat` calls and two small reads for each operation, not measured. The directory gains `.id`, which earlier releases ignore.
