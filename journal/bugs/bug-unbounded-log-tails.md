# Throttled checkpoints ended every node, and every restart

**Found by** an independent stress test. The store throttled `shards/` and accepted the log. Three nodes with 1 GiB ended with `OutOfMemoryError`, and again at each restart.

**Cause.** The pool counted only a leader's memory table. The same records were in its log tail, in its standby's, and twice in a running flush, which the report had not named.
A restarted node replayed all its shards at once, and held 256 whole segments of each stream while it did.

**Fix.** See also [the common design](bug-unbounded-memory.md).

- A leader counts its tail and its next flush. `Flush` writes a table in steps.
- A standby drops updates beyond half of the stage `replicas`, as if they were lost. It keeps one empty section, so that it knows of the gap.
- A replay reserves each section as its segment arrives. Without room it only measures the rest, waits for that size, and reads again. Idle replicas are evicted meanwhile.
- A takeover swaps the root only when the node has room to lead the shard. Checkpoints make that room.

No numbered rule changes: a dropped update is a lost one, and an eviction is the discard that idle replicas already had.

**Failed attempts.**

- The first version opened the store that 0.3.0 had left, but only 15 of 32 shards in 100 s. Each checkpoint first rebuilt its packs with two reads at a time. With 64 reads under memory
  pressure, all 32 shards had a leader after about 75 s, with under 300 MiB live after the last full collections (one run, three nodes with 1 GiB, a busy machine).
- Releasing a replay made it look incomplete, so each ran twice. `SizeAndAgeTest` showed the extra round trip.
- A speculative index read whose request had ended got no memory, and repeated its attempt without a pause. `ErasureTest` hung.

The same heap also opened what 0.3.0 had left with 6 shards on three nodes, and with 256 shards on one.

**Tests.** `NodeMemoryTest`, `MemoryQueueTest`.

**Cost.** A node holds about a quarter of the earlier records before it sheds: 10,400 commits of 16 KiB during the fault, against 46,000 before the crash. A standby that has dropped updates takes over from the store.
The effect on throughput was not measured. No format changes.
