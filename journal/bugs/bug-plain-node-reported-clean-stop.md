# A node without log stores reported a clean stop while commits were only in the zones

**Found by** an independent test of the core.

**Symptom.** One of three nodes had `--log-store`, and was killed. The others got SIGTERM before a takeover, and exited without the warning. After the zones were emptied, 6 of 16 databases were unreadable.

**Cause.** [Both checks of a stop](bug-dead-peer-counted-as-successor.md) depended on the node's own settings.

**Fix.** While it hands over its shards, a node without log stores lists `streams/`. Stream records are never deleted, so that shows whether the cluster has had a zonal log. If so, it runs both checks.
Running them always was rejected, because every stop would make 16 peers write. A review showed that a slow listing then hid the zonal log, so after 500 ms the roots are read too.

If neither answers within 2 s, the node has no input that tells the two clusters apart. What it has seen earlier is no proof, because a node with log stores can have joined since. That stop first counted as clean.
It now runs both checks, so it is clean only if a peer or the store confirms it.

**Test.** `MixedLogStopTest.nodesWithoutLogStoresReportTheLogOfAKilledNode` and `rootsRevealTheLogOfAKilledNodeIfTheListingIsSlow` failed without their fixes. So did `nodesWithoutLogStoresReportTheLogOfAKilledNodeDuringAnOutage`.

**Cost.** One listing at each stop of such a node, which can delay it by up to 2 s. During an outage of the store, the timeouts of the two checks add up to 7 s, and the node exits with 1 even if its cluster has never had a zonal log.
