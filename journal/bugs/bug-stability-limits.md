# The limits of StabilityTest had been loosened

Found by a review of the tests' history.

## Symptom

I3 allowed 64 extra epochs instead of 32, and probes and timers had become cheaper in the CPU model. With other random node ids, a node at 40% of its speed also kept all its shards, at a p99 of 168 ms against a limit of 120 ms.

## Cause

That node's thread wait oscillated between 11 and 23 ms. Each dip below 16 ms restarted the 3 s after which the planner relieves it.

## Fix

The planner keeps counting while the wait stays above 8 ms. The limit on epochs is 32 again.

The earlier CPU model remains unmet. With it, two of six scenarios fail, as they do on release 0.3.0: starved nodes lose their shards, and a crash delays a commit by 1.8 s. A later trace showed that the starved nodes, although they are running, answer no probe for over 1.5 s.
Only a longer failure timeout would keep them, so no fix was attempted. With that model, the crash still misses its limit on 5 of 6 seeds, with up to 2.3 s.

The crash scenario was marginal with the present model too, until takeovers sent [fewer requests](bug-loosened-latency-tests.md#requests-to-empty-slots).

## Test

`StabilityTest.slowNodeKeepsOnlyTheLoadThatItCanServe` failed without the fix. `ControlCostTest` has the two scenarios, which are expected to fail.

## Cost

A node near its capacity gives shards away sooner. See the [benchmark](bug-isolated-node-takes-shards.md#cost).
