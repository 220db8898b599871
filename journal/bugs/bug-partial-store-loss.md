# A leader that lost a part of the store was never evicted

Found by an independent test of the core, as a lead from the code.

## Symptom

In virtual time, a node kept its shards for all 45 s in which only its own requests, other than creations, failed for a quarter of the keys, for the index, or for listings.

## Cause

Only the log and the heartbeat measured access to the store. The log avoids failing keys, and the heartbeat has one.

## Fix

After a failed request, a node probes that key every second, and reports it while the probes fail (`UnreadableKeyMonitor`). The planner then probes it too. While it can read the key,
the node receives no shard, and after 10 s it is evicted.

Counting such failures as a stalled log would have been shorter. But if all nodes lose one endpoint, they would evict each other, and their takeovers would fail.

An independent review found two gaps, the first on real processes:

| Gap | Fix |
|---|---|
| The planner of an idle cluster polled no reports | A node with a fault sets a flag in its member entry, which starts the polls. It probes until the key is readable, and receives no idle shard meanwhile |
| Failing listings, which stop no request, could evict all nodes but one | They evict only within the usual quarter of the leaders. Unreadable objects have no such limit while some node has no fault, because their requests would fail without end |

The first version of that limit failed: a report lapsed each minute, and the other node then seemed to be alone. The flag also let this rule evict nodes without any store before their own rule did, so it now skips them.

Failing writes have [their own rule](bug-unwritable-index-kept-shards.md).

## Test

`PartialStoreLossTest`. All six cases of one node failed without the fix. Two further cases show that a common loss moves no shard. Each gap has a case.

## Cost

`NodeReport` and `Member` have new fields, which 0.3.0 ignores. A failing key costs one read a second on that node, and on each of the two nodes that judge it.
