# Hedges of uploads stored a fifth more objects

An independent review of changed tests found that `HotDatabaseTest` counted distinct contents instead of stored objects. That hid a rise from 106 to 126 objects, for a limit of 112.

**Cause.** Uploads [began to hedge under new names](../store-attempts.md), but kept the triggers of a segment: the 80th percentile of latency, and a miss of a read-back, which one write in five has by design. Each such hedge now stored an object.

**Fix.** An upload hedges under a new name only after twice the median latency, and within the budget. Its read-backs still confirm it, but start no hedge.

These are that test's load in virtual time, with the latency of commits over all six seeds:

| An upload hedges | Objects for seeds 1 to 6 | p50, p90, p99 in ms |
|---|---|---|
| Like a segment | 126, 121, 124, 132, 126, 139 | 79, 96, 118 |
| At the 95th percentile | 109, 113, 119, 111, 109, 128 | 78, 95, 117 |
| **After twice the median** | 108, 107, 110, 109, 112, 109 | 78, 99, 126 |
| Only when it stalls or its key rotates | 106, 107, 107, 104, 107, 108 | 79, 99, 131 |

The last rule would let a lone upload wait 0.5 s for its hedge, so it was rejected. The test runs seed 1, and seed 5 would miss its limit by one object.

**Cost.** 8 ms at p99 there. Large commits on real processes were not measured. **Test.** `HotDatabaseTest` has its original assertion again.
