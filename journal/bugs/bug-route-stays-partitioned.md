# A node kept refusing to forward to a leader that it could reach

Found by an independent test of a local cluster.

## Symptom

After a pause of two nodes, and once on a busy machine, a node answered HTTP commits with "This node cannot reach ..." for minutes, and reported ready.

## Cause

A standby whose probes failed, but which still got the leader's log, published a route that was partitioned without skipping the leader. Only a route that skipped the leader was published again when the leader answered.

## Fix

A partitioned route is published again too.

## Test

`PartitionTest.nodeForwardsAgainAfterItsLinkToTheLeaderRecovers` drops one node's requests to another for 1.5 s, in virtual time. The pauses themselves were never reproduced by a script.
