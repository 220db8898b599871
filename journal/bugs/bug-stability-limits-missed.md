# One seed of `StabilityTest` misses two latency limits

**Found by** CI, after the fixes of leftover packs, the revision record and large commits. **It is open.**

**Symptom.** On seed 1, the slowest commit after a crash takes 1,012 ms, against a limit of 1,000. Beside a slow node, the p99 after 15 s is 125 ms, against 118. No request fails, and seed 2 passes.

**Cause.** Not traced. The simulated sequence is unchanged up to the fix of the clean stop, and differs afterwards even in the calm phase. The crash's limit is also [missed on some seeds](bug-loosened-latency-tests.md)
of `ControlCostTest`, so the earlier pass may have been chance.

**Fix.** None. The later fixes stay, because they prevent lost commits.

**Test.** Both limits were expected failures in release 0.4.0. Changes to the store requests of a node's start then moved the random sequence again,
and seed 1 met both, although nothing had fixed the cause. So `StabilityTest` checks both limits on both seeds again, and may fail after another such change.
