# A partitioned store accepted an outdated copy of a server

**Found by** a second independent test of the operator's tools, from reading the code.

**Symptom.** A server was copied while the nodes ran. After they had stopped, a list with that copy was accepted, although it lacked their later writes. The original list was refused from then on, and the manual named no repair.

**Cause.** A process raised [the generation](bug-partition-identity.md) only before its first write.

**Fix.** It also does so when it closes the store. The manual gives the repair for a wrong list.

That left a copy beside nodes that kept running or crashed. Now each [marker of a node](bug-server-switch.md) names the node's confirmed markers on all servers. A starting process reads them, then lists each server,
and refuses one whose latest marker is older than a named one (`MarkerComparison`). Comparing the numbers alone would refuse a server that was merely unreachable. A server without a marker of that node passes,
because a clean stop deletes them, and the generation covers a copy from before the node's start.
A review showed that this first version refused a healthy store for good: after a clean stop, a late write brought back an earlier marker. So a marker now counts only in the generation that it names,
and a stop deletes the latest ones only after it has raised the generation (`OutdatedServerTest.acceptsServersOnWhichEarlierMarkersArriveAfterAStop`, which failed before).
Raising the generation on a timer was rejected by argument: each of hundreds of nodes would swap one key on every server, and MinIO locks a key for 30 s when a writer is cut off.

**What stays open.** A copy passes until the node has replaced its marker on that server and then on another: about 2 s. A process that is not a node, such as a restore, has no marker.
Until another server records a write, the copy and the other servers hold exactly what they would hold had the writer crashed before that write, and that store must be accepted.
So only a second write, to another server, before each reply could close the window. It would double every commit's latency, and was not built.

**Tests.** `PartitionLayoutTest.refusesAServerThatWasCopiedBeforeTheLastWriterStopped` failed without the fix. `refusesAServerThatWasCopiedBesideARunningWriter` is expected to fail, and `deletingAllMarkersReadmitsTheOriginalList` shows the repair.
Both cases of `OutdatedServerTest.refusesCopyThatLacksALaterMarker` failed without the comparison, and that class has the expected failure for the refused original.

**Cost.** A process that has written to a partitioned store takes at most 2 s longer to exit. Before its first request, each process lists `probe/` twice on every server, and reads one marker for each running or killed node there. Not measured.
