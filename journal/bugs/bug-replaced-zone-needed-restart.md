# Two kinds of replaced zone stopped erasures until a restart

**Found by** a second independent test of the operator's tools, from reading the code, and by the author of [the fix for file zones](bug-emptied-file-zone.md).

**Symptom.** A node never used a zone again after its servers were emptied, if it was a partitioned store, or after its directory got a new disk. Erasures waited for it.

**Cause.** Both adapters refused every replacement, although a zone's markers detect a loss (S8).

**Fix.** A partitioned zone is accepted again when a new process would accept it. A directory is accepted on any device but those of its ancestors, where the mount point of an absent volume is.

A zone with only one empty server is still refused. A stream's marker is on one server, so that zone could show the marker without the segments. The operator empties the others, as the manual now says.

**Tests.** `PartitionLayoutTest.zoneIsUsedAgainOnceAllItsServersAreEmpty` failed without the fix. `RootIdentityTest` simulates the device numbers, and fails if only the first device is accepted again. No test mounts a volume.

**Cost.** `ReplaceableStore` has moved beside the other optional interfaces of an adapter.
