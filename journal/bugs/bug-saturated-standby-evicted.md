# A saturated node was evicted beside a starved one

Found by `ControlCostTest.starvedNodeIsEvictedBesideSaturatedOne`, which failed once in CI.

## Symptom

The stream of the saturated node was sealed too. That run did not repeat: the commit that it was attributed to passes, as did 52 seeds of a later one.
With that node 2.1 times slower instead of 1.8, 2 of 8 seeds had the symptom.

## Cause

A saturated node is evicted after 0.8 s only if it confirms less than half of its usual rate. Traces showed two ways in which a node that then recovers met that rule:

| When | Why |
|---|---|
| As the saturation begins | Its mean wait needs about 0.7 s to count as overload, in which it was an ordinary outlier. Its rate then dips while its queues fill. Both times were added. At 1.8, a gap of about 0.1 s separated them in the traced seed |
| As a standby of the starved node | Its takeovers took 2.7 s, and displaced two thirds of its decisions |

## Fix

- The time restarts when a node becomes saturated, unless its round trip and wait alone make it an outlier. A dip of its wait below the threshold does not count either.
- A node does not report a low rate while it takes over another node's shards, or for 1 s afterwards.

All of 15 seeds then passed at 2.1.

## A failed attempt

Restarting the time for every node whose wait was below 32 ms delayed the eviction of the starved node by 0.7 s, because its mean rises as slowly.

## Test

Two cases of `NodeReportsTest` failed without the first fix. `DecisionRateTest` was written with the second, which one of the 8 seeds needed. Its first case fails without that fix.

## Cost

A starved node that is taking over shards is evicted only 1 s after its takeovers, or by the limit for any overloaded outlier, which is 8 s for a single one.
