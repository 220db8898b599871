# One seed of `StabilityTest` misses two latency limits

**Found by** CI, after the fixes of leftover packs, the revision record and large commits. **It is open.**

**Symptom.** On seed 1, the slowest commit after a crash takes 1,012 ms, against a limit of 1,000. Beside a slow node, the p99 after 15 s is 125 ms, against 118. No request fails, and seed 2 passes.

**Cause.** Not traced. The simulated sequence is unchanged up to the fix of the clean stop, and differs afterwards even in the calm phase. The crash's limit is also [missed on some seeds](bug-loosened-latency-tests.md)
of `ControlCostTest`, so the earlier pass may have been chance.

**Fix.** None. The later fixes stay, because they prevent lost commits.

**Test.** `StabilityLimitsTest` has both limits as expected failures. `StabilityTest` keeps that seed's other checks, and all checks of the other seed.
