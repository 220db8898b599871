# One failed read delayed a takeover by seconds

Found by an independent review of the failure detector, as a lead from the code.

## Symptom

Of three nodes, one is killed while the only witness is paused. In virtual time, the takeover took 3.7 to 7.3 s if a last write of the killed node's record landed late, and 4.4 to 4.6 s if reads of it failed for a second. Otherwise it took 0.5 to 0.6 s, and on 0.3.0 under 0.3 s.

## Cause

`ExitCheck` compared the record once for each disconnect. It could not simply be repeated, because a running peer stopped its rapid writes after two failure timeouts.

## Fix

A running peer writes for a second longer, and the check is repeated within that second: after any failure, and after the first change. A killed node has at most one write in flight.
Reads that fail for longer still leave the takeover to the witness's return, or to the slower rule for records. Any period has such an end.

## Test

`ExitCheckTest`. Its third case shows that a node that is cut off takes no shard by a retry.

## Cost

In a cluster of up to three nodes, each overdue probe causes a further second of writes of the node record. A peer with a slow store has two chances to be mistaken for exited, which costs a failover and no data. Not measured on real processes.
