# An erasure never ended while its shard kept changing its leader

**Found by** a test of repeated failovers, which asserted the limit.

**Symptom.** With a new leader every 25 s, an erasure was still pending after ten minutes.

**Cause.** Each step is durable, but three waits of 15 s began again with each leader: before its first round of releases, between the passes of the stream collector, and before it deleted the purged index files.

**Fix.** A leader that finds a queued release or erasure starts its first round after 1 s. It deletes the purged files of an inherited erasure at once. If that erasure has waited two minutes for its segments, the next four passes of the collector are 1 s apart.

**Test.** `RepeatedFailoverErasureTest.erasureEndsAlthoughNoLeaderStaysForTwoSweepIntervals` kills the leader every 25, 10 and 5 s, and searches the store. It replaces the test that expected no progress at 25 s, with the same workload and time limit.

**Cost.** A reader of the previous checkpoint more often has to read the root again after a failover. One leader must still last for one purge of the index.
