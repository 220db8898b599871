# A repeated restore succeeded on a store that had lost its shards

An independent test of outcomes deleted the shards of a restored store, and ran the same `backup restore` again. It exited with 0 as a replay, and the store was unreadable.

The check for a replay read only the object `cluster`. It now also reads the root of each shard, and fails with the name of a missing one. That costs one read for each shard.
It checks no other object, because nodes may have replaced those; `varve fsck` does.

`BackupDestinationTest.repeatedRestoreFailsIfTheDestinationHasLostAShard` shows it.
