# A change of leader gave a lease its elapsed time back

**Found by** an independent test of the core. On a quiet shard, a lease of 150 s with 20 s left had all of it again after a restart.

**Cause,** as reported. The shard clock was saved only with a decision, and in an epoch's first 32 s.

**Fix.** A leader also saves it at its release, and every 8 to 16 s while a transaction is open.

**Test.** `LeaseOrderTest.newLeaderOfQuietShardKeepsTheElapsedTimeOfALease`.

**Cost.** One small decision at that interval, on a shard that has an open transaction and no other decision.
