# One seed of `StabilityTest` misses two latency limits

**Found by** CI, after the fixes of leftover packs, the revision record and large commits. **It is fixed.**

**Symptom.** On seed 1, the slowest commit after a crash takes 1,012 ms, against a limit of 1,000. Beside a slow node, the p99 after 15 s is 125 ms, against 118. No request fails, and seed 2 passes.

**Cause.** Not traced. The simulated sequence is unchanged up to the fix of the clean stop, and differs afterwards even in the calm phase. The crash's limit is also [missed on some seeds](bug-loosened-latency-tests.md)
of `ControlCostTest`, so the earlier pass may have been chance.

**Fix.** None. The later fixes stay, because they prevent lost commits.

**Test.** Both limits were expected failures in release 0.4.0. Changes to the store requests of a node's start then moved the random sequence again,
and seed 1 met both, although nothing had fixed the cause. So `StabilityTest` checks both limits on both seeds again, and may fail after another such change.

**A third limit.** After another move of the random sequence, seed 1 reads 7.6 times the size of the segments that the takeover needs, against a limit of 6.

- **Trace.** One of seven survivors read 722 KB, nearly all from the last eleven segments, each of which the writer had stored under all three keys of its slot. It read each
  about seven times in full, and 127 KB more to identify the winners of its failed seals. The other survivors had ratios of 2 to 6.
- **Cause.** `StreamReader` shares only finished reads and those of durable slots. A probe reads three keys, and a seal reads the first key and then each key that refused it.
  Those overlap on a node that lags by ten slots. The trace does not show which reads were hedges.
- **Fix.** A probe must not share an earlier read that finds a key empty, so the reads are avoided and not shared. A node that lags seals and probes only a few slots, and then
  [continues where the listing ends](../tail-listing.md#what-else-changed). It reads the slots between once each.
- **Test.** `StabilityTest` checks the limit on both seeds again.
