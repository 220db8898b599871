# Leads about identity that gave no new bug

| Lead | Tried | Result |
|---|---|---|
| A copy deletes the original's zonal log if the original's `file://` path is absent | Read the code, and tested the same for other URIs | Already fixed for `file://`. It [reproduced for the others](bugs/bug-copy-with-equal-uri.md) |
| A client that has read only an outdated fallback commits to another cluster | `ReplacedClusterTest.clientThatReadOnlyItsFallbackCommitsNothingToOtherCluster` | The commit fails without effect. The client [keeps the fallback's cluster](bugs/bug-new-client-accepts-any-cluster.md) |
| A node on a copy breaks the reads of a running zonal cluster | Real processes, with the same zones and 41 commits, each followed by a read of all blocks | Every read succeeded, and a restart lost nothing |
| A node on a copy joins the original if it has its certificate and tokens | Real processes, with 128 commits | None was lost |
| The start-up check only warns of a zone that denies listing or deleting | Read the code | [`ZoneCheck`](bugs/bug-zone-chosen-without-check.md) repeats that probe, and such a zone gets no stream |
| A lost or damaged list of zones hides a stream | Read the code | [Already fixed](bugs/bug-lost-zone-list-hid-segments.md) |
| Deleting `.staging` stops a node's writes | `AbsentVolumeTest.writesAfterTheStagingDirectoryWasDeleted` | Already fixed |
| MinIO with erasure coding ignores conditions without a read quorum | Started MinIO on four directories | Not tested: it refused them as drives. The start-up probe runs on a healthy store, so it would not detect this |
| A failed rotation of a marker is not repeated | Read `ServerMarker` | Already fixed: it rotates each second, whatever the last result |
| The markers of killed nodes, and the records of clean stops, are never deleted | Read the code | True, and kept. Each is one byte without user data. A paused node looks killed, and would refuse its store for good without its marker |
| A hang of the key `cluster` withholds all replies after a silence | Read `VerifiedServer` | Each further request starts another check, so only a key that fails every read does that. The server's identity is then unknown |
| overlayfs and FUSE can change inode numbers | Not tested: no test mounts a volume | By the code, the store would then fail with an error until a restart |
| Raising the generation at a stop lets two endpoint lists be accepted again | Real processes, restarted with the list that had won. Restarting with the other, as the first reproduction can, is refused | Only one list was accepted, and none of 16 databases lost a commit |
