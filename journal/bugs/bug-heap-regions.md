# Blocks of 4 MiB took three times their reservation

**Found by** an independent stress test: 64 commits of 4 MiB on a slow store.

**Cause,** as reported. G1 gives an array of half a region or more whole regions, of 8 MiB. A commit of uncompressed data held three such arrays, and reserved 8 MiB.

**Fix.** `RequestMemory.estimateArrayBytes` counts regions, for requests, responses, both caches, memory tables and log tails. The frame that a node compresses counts too.

**Test.** `RequestMemoryTest` checks the estimate. Only the reproduction on a real process checks the heap.

**Cost.** By the estimate, a node admits a half to a third as many concurrent blocks of 4 MiB, and caches half as many. Throughput was not measured.
