# A node on a disk image deleted the original's zonal log

**Found by** the author of [the fingerprint](bug-copy-with-equal-uri.md), as what that fix left open.

**Symptom.** All nodes of a cluster crashed. In another environment, the same URI led to an image of their store, and a node started there with the same `--log-store`. It deleted segments that no checkpoint of the original covered.

**Cause.** An equal URI, fingerprint and zone counted as a restart. A stop that had left commits in the zones was also recorded as clean.

**Fix.** The earlier argument, that an image and a restart give a node identical inputs, overlooked where the node runs. A URI leads to two stores at once only from different hosts.
So a stream records the host of its writer's advertised address. Without a clean stop, it is deleted only once this node or a verified one (R17) has that host. That only withdraws access, so R18 is at least as safe as before.
The port is left out, because a restart often changes it. A stop is recorded only after the stream has ended, and not if the cluster still needs its zones.

**What stays open.** A node's decision can depend only on its store, its zones, its options and its peers. In each row, those are equal in both situations, and one requires the deletion (R16) that the other forbids (P1):

| Must keep the segments | Must delete them | Chosen |
|---|---|---|
| An image whose node also advertises the original's host, as `127.0.0.1` in a cloned machine | A restart after a crash | Deleted. Otherwise every crash of a single node would need an operator |
| An image on other hosts | All nodes crash, and return on other hosts | Kept |
| An image under another URI, while the original does not answer | The store gets another address | Kept |
| The rehearsal of an upgrade from 0.3.0 on a copy | That upgrade, with all nodes stopped | Kept |

The host cannot decide the last two rows, because a rehearsal under another URI can run on the original's host. `--adopt-zonal-log` supplies the missing input.

One design escapes the argument: encrypt the segments with a key in the main store, and erase by deleting that store's key. It was not built. It changes the format of every zonal segment, and the ciphertext would stay for good.

**Tests.** `AmbiguousZoneOwnerTest.nodeOnDiskImageWithEqualUriAndLogStoresDeletesNothing` was the expected failure, and that class has one for each row. Also `ZoneOwnershipTest.originalKeepsCommitsAfterNodeRanOnDiskImage`,
and a rule mutation. `aliasOfStoreTakesOverItsZones` now restarts on the writer's host. An image was not tried on real processes.

**Cost.** One field in `ZonesFooter`. The second row is new: erasures there wait for the operator, and completed before. A stop makes its last write after the end of the stream, not beside it. Not measured.
