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

A node that can read a key and only fails to write it is still not evicted, unless the key is of the log. Nor is any node of a cluster whose load is too light to be announced, which has no reports.
An independent review showed that on real processes, and `nodeOfIdleClusterIsEvicted` is expected to fail. Announcing a load of 1 while a key is unreadable would start the reports, and was not tried.

## Test

`PartialStoreLossTest`. All six cases of one node failed without the fix. Two further cases show that a common loss moves no shard.

## Cost

`NodeReport` has a new field, which 0.3.0 ignores. A failing key costs one read a second on that node, and on each of the two nodes that judge it.
