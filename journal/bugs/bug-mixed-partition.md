# A node with one rejecting and one silent peer took a healthy leader's shards

Found by an independent review of the [majority rule](bug-isolated-node-takes-shards.md).

## Symptom

The cut-off node took the shards of the peer that refused its connections, until the majority took them back.

## Cause

The silent peer counted as a late witness of an exit. That exception exists because a paused witness must not prevent the takeover from a killed leader
(`StandbyTest.slowWitnessDoesNotDelayTakeoverFromKilledLeader`). On the network, the two situations look the same.

## Fix

The store tells them apart. With at most three members, a node that loses contact with a peer keeps writing its record for two failure timeouts. A node without a witness
reads the refusing peer's record, writes its own four times, and reads it again (`ExitCheck`). Only an unchanged record replaces the witness. Larger clusters have lost the exception,
because one late witness leaves them a majority.

An independent review then showed two cases in which the peer does not write: its link had failed seconds earlier, or only the cut-off node's outgoing connections fail.
In both, that node has seen the peer run despite the refusals, through a witness or by its incoming probes. It then ignores the check.

The check is evidence, not proof. A leader whose store requests are several times slower than the cut-off node's can miss it, and then loses its shards as before. No limited wait can tell it from a killed one.

## Test

`MixedPartitionTest`, with three and five nodes, and a firewall that rejects in one or both directions. Its first case was the expected failure, and the review's two failed before their fix.

## Cost

While the only witness is late, a takeover from a killed leader waits for four more writes and six reads. Each overdue probe costs up to a dozen writes of the record. Not measured on real processes.
