# A leader that alone could not write its index kept its shards

Found by an independent review of the [fix for unreadable keys](bug-partial-store-loss.md).

## Symptom

A node's writes under `shards/` failed, while its log and its heartbeat worked. No checkpoint ended, so its commits were shed once its memory was full.

## Cause

A failed write only started reads of that key, which succeeded.

## Fix

After a failed write under `shards/`, the node sends a trial write every second, and reports the key while those fail. The planner sends the same trial write. While that
gets an answer, the node receives no shard, and after 10 s it is evicted. A key that no node can write moves nothing.

A trial write is a swap with a token that no store issues (`TrialWrites`). It is sent while a store misbehaves, so it must be harmless even if the condition is ignored:

| Failed key | Trial |
|---|---|
| A root | That key, with the content that was just read |
| Any other | An unused key beside it, because MinIO applies a swap to an absent key. The sender deletes that object, and `fsck` counts a leftover as garbage |

## A failed attempt

Evicting a node whose checkpoints failed while the planner's own succeeded left shards without a leader, if their keys failed for all nodes.

## Review

An independent review gave each of three real nodes another unwritable class of keys. They evicted each other six times in 90 s, and no shard had a leader for 18 s.
A leader without checkpoints still commits, so a write fault now evicts only while at most one leader, or a quarter of them, reports a fault or is evicted. The same run then had one eviction, and a gap of 3 s.
`nodesWithDifferentUnwritableKeysDoNotEvictEachOther` failed without that limit. Beyond it, the nodes kept their shards.

A second review repeated that with failing reads too, which had no limit: seven evictions, and no commit for 85 s. Beyond the quarter, unreadable keys now evict only while some other node reports no fault.
`nodesWithDifferentUnreachableKeysDoNotEvictEachOther` had 14 takeovers without that, and allows two. The cost: while all nodes report some fault, a leader keeps the shards whose keys only it cannot read.
[Handovers after a trial](../shard-evacuation.md) now cover both cases.

Before the first limit, the review once saw four shards without a leader for 10 to 20 s, when a second node had the fault and had not noticed it. One later run did not repeat that.

## Test

`PartialStoreLossTest`: `nodeThatAloneCannotWriteCheckpointsIsEvicted` and the six cases of `nodeThatAloneCannotWriteKeysLeadsNoShardUntilItCan` failed without the fix.
Two of them then showed that an evicted node got shards each minute, when its reported key changed. The planner now keeps its result until its next probe. `TrialWritesTest` covers the ignored conditions.

On real processes, a node whose writes under `shards/` failed had no shard after 17 s, and had its share again 15 s after the fault (one run).

## Cost

`NodeReport` has a new field, which 0.3.0 ignores. Failed writes cost a node at most one trial write a second, and each of the two nodes that judge it one more while it reports a key. For a root, each needs a read too.
