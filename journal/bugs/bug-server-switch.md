# A node acknowledged commits on a server that an endpoint had switched to

**Found by** the author of [the fix for a server that restarts empty](bug-server-restarts-empty.md), as what that fix left open.

**Symptom.** A gateway sent a busy node's requests to an empty server, or to one with an old disk. The node acknowledged commits there, and the store lacked them once the gateway switched back.

**Cause.** A reply was withheld only after a silence. The check also read an object that an old disk has too.

**Fix.** R30, in `ServerMarker` and `MarkedServer`. A reply counts only if a later read finds a small object that this node wrote. Each marker is confirmed by a read of its predecessor,
so all are on one server, and a server that has the latest has all earlier writes of the node. Three details are needed:

- The read follows the reply. One beside the write can reach the old server while the write reaches the new one.
- It uses the connection of the write. After a change of a DNS record, old connections still lead to the old server.
- A read-back settles a write (R1), so a read of an unconfirmed key is checked too.

The first version replaced a marker only after the node's own writes. An independent review showed that an idle node then accepted an old disk, and 10 of 18 databases lost commits.
Its reproduction waits for a marker that stays, so it was adapted: the old disk then got no commit, and none was lost.

Rejected by argument: checking only each new connection, which misses an HTTP gateway. One shared counter, because MinIO locks a key for 30 s when a writer is cut off, which would stall every node.
The stream record as the marker, because it is on only one server of a partitioned store. A slow marker key would stall all writes, so checks list it once a listing has overtaken its read.

At first that listing also confirmed the waiting writes. The review showed that it could reach the original while a write had reached an empty server, which lost a block. Those writes now wait for their own read, and the log's hedges hide that.
Failing them after 500 ms was tried too. Its one run with slow keys stalled commits for 16 s, which was not diagnosed. A marker whose key and listing are both slow would do that in either version.

**What no check can close.** A disk that has the node's latest marker lacks at most about a second of writes, and passes (`SwitchedServerTest.serverWithDiskFromAfterTheLastRotationConfirmsNoWrite`).
A new marker after each write, and before its reply, was tried as a prototype. It doubles the writes, and refused a disk that lacked this node's last write.
But it confirmed a write on a disk that lacked only another node's, and no rule can do better. Take a copy just after this node's last request. Every later request gets the same reply from it as from
an original on which no other node has written since, and there the node must commit. So it commits on the copy, and the next switch back loses that commit. The prototype was dropped.

The same holds for a start. In one history the cluster crashes, and its disk is D. In another it continues, and the server is later started on a copy of D. A new node and a new client have the same inputs in both.
They must serve in the first (P5), so they do in the second. `StoreUriTest.nodeThatStartsOnOldDiskReusesNoVersion` is its expected failure.
A client that outlives the nodes could notice that its log positions are ahead of the leader's. That would warn only this client, and only until others have committed past it, so it was not built.
A gateway that alternates between two servers can send a write to one and its check to the other. In each case the store has broken its contract of durable writes.

**Tests.** `SwitchedServerTest`: its three cases of an empty server failed without the fix, and that of an old disk waits for a marker, so it only timed out. It replaces the expected failure in `VerifiedServerTest`.
Its case of a listing on another connection failed with the first version.
`S3ResponseTest.leasedConnectionServesNoOtherRequest`, and a rule mutation.
On real processes behind an HTTP gateway, a switch of 5 s to an empty server left all 162 commits unreadable before the fix, and an old disk got 41 acknowledged commits. With the fix, neither got any, and none was lost.

**Cost.** Only for a node on S3 with an `endpoint`, which includes the simulator: one read after each write, listing and deletion, and one write, read and deletion a second for each server, even while it is idle.
A node that cannot read cannot commit. A node that is killed leaves its markers.

One node at 50 commits a second on the `s3` profile, in three alternating runs of 10 s. The later build also has other fixes:

| | Commit p50 | Commit p99 |
|---|---|---|
| Before | 43 to 44 ms | 63 to 71 ms |
| After | 72 to 74 ms | 104 to 109 ms |

With a sixth of all keys slow, in one run each on three nodes, the p99 was 338 ms before and 387 ms after, and the maximum 794 and 505 ms. Throughput was not measured.
