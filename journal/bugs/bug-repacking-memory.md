# Repacking ended a node with the default heap

**Found by** an independent test of the engine: a retention policy on 512 databases, and 40 s of throttled writes.

**Cause,** as reported. Each of 256 shards held up to 16 MiB. Merges and purges had no limit for the node either, and neither had the packs that a new leader rebuilds.

**Fix.** All four run their steps in the stage `maintenance`, and [wait](bug-unbounded-memory.md) for it. A repacking step takes its upload generation after that wait.

**Test.** `NodeMemoryTest.repackingOfAllShardsSharesOneBudget`. The other three share its queue, and have no test of their own bound.

**Cost.** Shards whose writes hang can delay the maintenance of others. Speed was not measured.
