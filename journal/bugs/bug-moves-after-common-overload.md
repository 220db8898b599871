# Shards kept moving after half of the nodes had been starved

Found by `StabilityTest.starvationOfHalfOfTheNodesCreatesNoWork`, after a change of the random sequence.

## Symptom

Four of six seeds failed, with up to 55 extra epochs for a limit of 32. In one, a node that was draining its backlog was evicted.

## Cause

The clients' backlog kept the nodes saturated for about 8 s after the fault, and nearly doubled their loads. The planner followed those loads. Its wait before relieving a node
also fell from 12 s to 3 s as the others recovered, and the eviction of the last one ignored that wait.

## Fix

A node remembers how many were overloaded with it, until 6 s after its saturation. If that was several, it gives shards for balance only to a node with at most half of its weight.
That alone left 20 to 30 epochs, and the eviction. The wait is now 3, 6, 12 or 18 s, and an overloaded outlier is evicted 5 s after it. All six seeds then passed, with 4 to 10 epochs.

## Test

That scenario, whose first seed failed without the fix.

## Cost

A lasting overload of three nodes is relieved after 12 s instead of 9, and one of more nodes after 18 s instead of 12. That includes the start of a spare for overload.
