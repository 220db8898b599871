# A node acknowledged commits into a restored copy of its directory

**Found by** an independent test of the clients.

**Symptom.** An operator replaced a `file://` store by an old copy while its node ran. The node acknowledged three more commits, and they were gone after a restart.

**Cause.** [The check of the directory](bug-absent-volume.md) compares its inode number and `.id`. A copy has the same `.id`. Refilling the directory keeps its inode number, and ext4 reuses that of a deleted one.

**Fix.** A process counts its writes in the name of a file of its own (`WriteCounter`), and each operation checks that count before and after it runs. A copy from before the process's last write has a lower count, or no such file.

A review showed that `rm -r store/*`, and `tar` over the store, leave that file. So each operation also checks the inode number and change time of `cluster`, which every copy has and Varve writes once (`ImmutableFileCheck`).
A second review showed that rotating a backup by hard links stopped the node, and that such a backup shared the counter's content. So the count became a name, and the change time is ignored while `cluster` has another link. A `chmod` or `chown` cannot be told from a restore, and needs a restart. The counter is still needed for `rsync --delete`, which skips that file.

A third review showed that `rm -r store/*` and a restore from hard links passed both checks, so the counter's name no longer starts with a dot.
It also showed that `chmod` and other changes of metadata stop a node.

`tar` over the store can leave `cluster` with the same inode number, content and modification time, so nothing in that file tells it from a `chmod`. And `rsync` without `--delete` passed both checks.
What such a restore really changes are the swapped objects. So a swap now counts an object's versions in its token (`VersionToken`), and a process that finds a lower count for the same object fails until its restart (`RollbackCheck`).
That replaces the change time. It needs no clock and no new file, so it covers the copies of earlier releases. Their swaps draw a new object id, which proves nothing and raises no alarm.
A fourth review showed three copies whose tokens have no order: one that 0.3.0 had swapped since, one from before an earlier restore, and one of another cluster. So the modification times count too.
A restore either keeps them, and a file is then older than this process's swap of it, or gives `cluster` a new one. The first raises a false alarm only if a paused create reaches a key that was swapped and deleted during the pause.
A fifth review showed a copy on which a node had run since, whose files look like later swaps. So a process keeps `cluster` and its last swaps open: `tar` cannot reuse the inode number, and `cp` changes an open file.

`rsync` skips `cluster` and renames a new file over each changed one. With a later copy, or with `--checksum` and no `--times`, the result is what a swap by another process could have left, so no check of the files can refuse it.
`RollbackCheckTest` has an expected failure for each.
A shared counter under a fixed name was rejected by argument: those copies lack it, and a copy of a busy store can miss a file that is renamed.

Each check reads the last swap of each top-level directory, and one more key in turn. If the restore has reverted a root that this process swapped, it has reverted the last of them too, so the next operation after its end fails.
A commit during the restore can still be acknowledged. If a swap during it hides the reverted root, the turns find it within 4,096 checks.

A copy is not atomic, so one that is taken during a process's last write can have the count without the object. A process that has not written has no count, and reads the restored data.
A copy over the files of a stopped store keeps its fingerprint, as a [disk image](bug-copy-with-equal-uri.md) does. With the change time in it, a `chmod` would lock out running clients.

**Test.** Both cases of `AbsentVolumeTest.refusesAnOldCopyThatIsRestoredInPlace`, and of `refusesARestoreThatLeavesTheDotFiles`, failed without the fix, and so did the three tests of hard links. On real processes, no commit was acknowledged after the restore. That class has the expected failure for a stopped store.
`continuesAfterAChangeOfMetadata`, `refusesARestoreOfOnlyTheChangedFiles`, the case with another link to `cluster`, and the four refusals in `RollbackCheckTest` failed without the order of tokens. Its three later cases failed without the modification times. Two more failed without the open files.

**Cost.** Two more `stat` calls for each operation. In a process that has written, another two, and an unsynced rename for each write, under one lock. Not measured. A killed process leaves its file.
Each of the two checks also reads 17 bytes from one file for each top-level directory with a swap, and from one more. With four such directories, the median read of an absent key took 220 and 232 µs instead of 119 and 117, in two runs on a busy host. Up to 17 files stay open, which keeps a main store from being unmounted. A swapped token has 32 random bits beside its id and count, not 128.
