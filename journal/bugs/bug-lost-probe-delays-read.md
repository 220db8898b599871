# A limit on reads was checked only for the standby

**Found by** a review of the tests that had changed since 0.3.0.

**Symptom.** `RoutingTest` had required a read within 400 ms after its leader's isolation, on any node. With other random node ids that took 420 ms, and the test had been narrowed to the standby.

**Cause.** The node's role did not matter. The test first dropped all requests to the leader for 10 ms, which can include a probe. A late answer lengthens the next timeouts, so that a lossy link causes no failover.
In virtual time, on both peers of 30 seeds, the read took 206 to 303 ms without that loss. With it, about a quarter of the reads took 403 to 469 ms, and one took 1,441 ms.

**Fix.** The test now drops only the forwarded read, and checks both peers. The longer timeout stays, because [false failovers](../stability.md) cost more.

**Test.** The check of 0.3.0 is back as `blockReadLeavesAnIsolatedLeaderAsSoonAfterABriefLossOfAllItsRequests`, which is expected to fail.

**Cost.** None.
