# A copy with the original's URI passed for the original

**Found by** an independent review of the identity fixes.

**Symptom.** One URI named a copy in another environment. A node there served the original's clients and, with the same `--log-store`, deleted its zonal log. It also deleted that log if its own URI differed
and the original's led to an empty bucket. Conversely, a restart of all nodes under another URI for the same store locked the clients out.

**Cause.** The URI was the only property that told a store from its copy.

**Fix.** The earlier argument, that a copy equals the original in every byte, overlooked the metadata that a store assigns. A store's fingerprint is the modification time of `cluster` on S3, its ETag on Azure,
and two inode numbers in a directory. It is now part of the store id (R17) and of a zonal stream's owner (R18). It only withdraws trust, so both rules are at least as safe as before. A mismatch still allows a seal, so
a store whose `cluster` object was restored stays available. A store counts as moved only if its old URI still holds a root of this cluster.

Each node stores its URI under its store id. Asked for an unknown id, `StoreAliases` accepts it if that URI with the own fingerprint gives the id, and shows an object that the node has just written.

**What stays open.** Each pair below gives a node identical inputs, so no rule can treat the two differently:

| Situation | Is identical to | Chosen |
|---|---|---|
| A disk image, or a replica that keeps modification times, under the same URI | A restart after a crash | Trusted. Otherwise each such restart would need an operator |
| A new address, while the old one is silent | Such an image under another URI, which cannot reach the original | Refused. Trust could lose commits |
| An upgrade from 0.3.0 with all nodes stopped | Its rehearsal on an image, since 0.3.0 recorded no owner | The old segments stay until `--adopt-zonal-log` |

The writer's host has since [narrowed the first row](bug-disk-image-deletes-zonal-log.md) for the zonal log. It cannot help a client, which reaches the same endpoint in both situations.
Nor can any value that a client remembers, such as a node id or a log position: an image of the stopped store contains them all.
So no fix exists for a client. Stop a cluster, and start a node at its endpoint: on the store itself in one history, and on its image under the same URI in the other. The node reads the same bytes and metadata, so
it can send the same replies. The client must accept them in the first history, or no cluster could restart, and so it accepts them in the second. Files that are overwritten in place differ only in their change times, as after a `chmod`.

Two ways to make the deletion of the first row safe were rejected by argument. Moving the segments aside defeats an erasure. A delay protects only an original that runs meanwhile, and delays erasures after each crash.
For the third row, comparing modification times with the zones' would pass for every image, and so trade kept data for lost data.

**Tests.** In `StoreUriTest` and `AmbiguousZoneOwnerTest`, three expected failures now pass, and the three rows remain as expected failures. Also `StoreIdentityTest.clientRefusesCopyAtPathOfOriginal` and three cases in `ZoneOwnershipTest`.
On real processes, the original kept 0 of 10 commits before the fix, and all with it.

**Cost.** One field in `ZonesFooter`, the keys under `locations/`, and one read and one write at a node's start. After `cluster` is written again, as by a migration that keeps the URI, clients need a restart if all nodes have one. Not measured.
