# An emptied file zone stopped erasures until a restart

**Found by** an independent review of the fixes for stores.

**Symptom.** After a `file://` zone got a new, empty directory, the node never used it again, and no erasure completed.

**Cause.** [The check for an absent volume](bug-absent-volume.md) refused every other directory, although a zone's markers already detect a loss (S8).

**Fix.** A zone accepts a new directory on the device of the first. An absent volume leaves no directory, or a mount point on another device. Both still fail, because the volume can return with segments that an erasure awaits.
So a new disk with another device number still needs a restart.

**Test.** `FileZoneTest`, which failed without the fix. No test mounts a volume.

**Cost.** One `stat` call for each zone and process.
