# Shards leave nodes that have lost a part of the store

## Problem

A leader that cannot write its index commits until its memory is full. One that cannot read its root, or write its revision record, fails sooner. The planner [evicted such a node](bugs/bug-unwritable-index-kept-shards.md),
but only while few nodes had a fault: an eviction gives the shards to the standbys untested, and faulty nodes had evicted each other. Beyond that limit, commits stopped until an operator stopped the nodes. Two expected failures showed that.

## Options

| Option | Result |
|---|---|
| Lift the limit on evictions | Tried for 0.4.0: seven evictions, and no commit for 85 s |
| The planner orders the moves | Rejected. It confirms a fault with its own trial, which fails if it has that fault too. In the first expected failure, two of three nodes have it |
| The faulty leader offers its shards, and each target runs the trial | Chosen. It needs no third node, and a handover seals no stream |
| Replace the eviction by that too | Not built. A handover needs a source that still works, which an eviction does not |

## Design

`ShardEvacuator` asks one node after another. `ShardTrial` tries the failing key, and the root and the revision record of each shard, so a target can take over what it accepts.

- **A common outage moves nothing.** A node that recovers first passes the trial, so the source waits until its own fault has outlasted that by 12 s.
- **No cycle.** A target with a fault of its own accepts only an improvement. The planner gives no shard to a node that reports a failing key. Before, that needed the planner's own confirmation, so a faulty planner would have moved the shards back.
- **Overload.** Four shards move at a time, and a target under pressure declines.

Placement decides only when a leader changes, so no promise depends on this.

## Results

In virtual time (`PartialStoreLossTest`), both expected failures pass unchanged. With two of three nodes unable to write index files, packs, roots or all of them, the third leads every shard within 45 s. No shard moves in the next 70 s, and no commit takes a second.
The cases in which no shard may move still pass.

On three real nodes, two of which got status 403 for every write of an index file, the third led all 12 shards after 26 s. All 2,208 commits succeeded, and the slowest took 110 ms (one run).

## Limits

A node tracks one failing key of each kind, for up to a minute. So if all nodes have faults, each for other shards, they move about one shard a minute.

It added about 280 lines of product code, and deleted 9.
