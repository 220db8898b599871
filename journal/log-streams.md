# One log stream for each node

**Problem.** 900 TB need 256 shards, and in release 0.1.0 each shard had its own log. `fleet` then cost 4.3 to 4.7 USD per million commits
and 12 to 13 node cores, against 0.20 USD and about 6 cores on 6 shards. The bill followed the number of logs, not the load.

**Choice.** A node writes the decisions of all its shards to one temporary stream. Shards keep their roots and indexes, and a checkpoint
settles their inline blocks into packs. [S1 to S7](../docs/guarantees.md#streams) are the rules. They replace the old R4, R6 and R7,
and the root read of R12.

`fleet --shards 256 --warmup 35s --duration 25s` on 32 idle cores, three alternating runs of each:

| | p99 ms | p99.9 ms | USD per million | Writes/s | Bytes per payload byte | Node cores |
|---|---|---|---|---|---|---|
| A log for each shard (`e7f78ad`) | 102 to 174 | 171 to 249 | 4.4 to 4.8 | 32,000 to 35,000 | 3.0 to 3.1 | 13.4 to 14.0 |
| A stream for each node (`0fa483c`) | 68 to 69 | 79 to 80 | 0.23 | 1,530 | 4.6 to 4.7 | 7.6 to 7.9 |

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a log position count? | Decisions | Segments: the stream's thread cuts them, so a decision could not know its position without holding the stream's lock. Positions also let every reader check that no section is missing |
| Where does a block's entry point? | At its future pack. Until a checkpoint, the log tail translates that to a segment | At its segment, with a relocation at settling: one more index entry for each block, forever |
| How does a leader confirm a "latest" read? | One shared read of its stream record, since a successor must publish the end first | Waiting for a later segment: a write's latency instead of a read's. Reading each root: a request for almost every read at 256 shards |
| How does a handover end an epoch? | A release section, which shares the segment that drains the leader | A root swap by the old leader: one more round trip |
| How many keys has a slot? | Always three | One, or three after refused or slow copies: that mode did not switch on when delays follow the key. A gap now costs three reads |
| What does a standby receive? | Its shard's sections every 100 ms, and notes of the slots that it can skip | Each section: about one message for each commit at 256 shards |
| Who finds dead streams? | A listing of `log/`, by successors, shard 0's leader and erasures | A durable queue in each shard: every shard of a failed node would read every root |

Few shards with online splitting, and a stream of its own for a heavy shard, were not built, so there are no figures for them.

## Segment size

`WritePolicyModel`, 40,000 commits/s of 2,900 bytes on 256 shards and 3 nodes, one run of 10 virtual seconds each. One store write has a
p99 of 105 ms. The model omits packs and checkpoints.

| Full segment | Segments per write latency | p50 ms | p99 ms | Writes a commit |
|---|---|---|---|---|
| 128 KiB | 3.3 | 40.3 | 58.7 | 0.075 |
| 256 KiB | 3.3 | 42.4 | 61.6 | 0.038 |
| 512 KiB | 3.3 | 48.4 | 72.1 | 0.019 |
| 512 KiB | 6 | 44.0 | 65.2 | 0.028 |

Five segments per latency looked as good as smaller segments, but it also costs a lightly loaded node more, and `OverloadTest` lost its
recovery at 80% of capacity. So the rate stays 3.3, and a segment of small commits is full at 320 KiB.

## What it costs

- **Inline bytes are sent twice.** `blocks` sends 2.2 bytes for each payload byte. Denser segments also earned five copies, so 8 machines
  with 4 cores sent 6.0 instead of 3.7, spent half their CPU time in the kernel and fell behind. The budget for copies now follows a node's CPUs. On a link for 60 blocks of 32 KiB a second, goodput fell from over 45 to 31 commits a second.
  A saturated link now turns blocks from 16 KiB into uploads. The first attempt detected saturation from slow pack writes, which came too
  late, and sent the uploads through their own 32 MiB window, which gave 7 a second. Detection from the segments, a shared window and a
  smaller first window restored it. Counting packs in that window gave only 41.
- **Shared fate.** A seal ends all epochs of a node. When two halves of a cluster took each other's shards, each also lost the epochs that it
  had just begun, and commits waited 3.4 s for the backoff. With a short backoff for such losses they wait 0.7 s. A short backoff for
  every loss let a partitioned leader take shards back before their standbys suspected it.
- **One shard that cannot checkpoint** keeps its stream from being trimmed, and so delays every erasure in the cluster.
- **A takeover** needs a round of reads and three writes instead of two writes. The reads find a release whose message was lost, without which a
  handover could seal a healthy node's stream.
- **A cold reader** reads the footers of up to about 1,000 segments of all shards, and needs four round trips for a short tail instead of three.
- **Memory.** Each active shard holds up to 2 MiB of blocks outside the heap until its pack is written.

## Lost segments

In 0.1.0 a gap ended the log: deleting one segment silently dropped 40 acknowledged commits. Each segment now records the writer's first
unconfirmed slot, and a cold walk lists the stream and reads its last segment, so any hole before a surviving later segment is an error.
Probes at fixed offsets were rejected, because the survivors can lie between them. Segments of 0.1.0 lack the record, so a hole in the open
epoch of a store that has not been migrated is still not detected.

## Checks

A Promela model of one shard, changed for the stream-record read of S6, has no violation in 38 million states with two epochs and a store
reader, or in 14 million with three epochs. It finds a stale read if the leader ignores the end, or answers after its release. It omits packs,
slots with several keys and standbys. The simulation covers those: `StreamInvariants` remembers every segment that took effect, and checks each
end, trim, root and deletion against it. Each stream rule has mutations that `StreamScenarioTest` detects. `MigrationTest` stops a migration
after each of its store requests, and `UpgradeTest` resumes a paused node of 0.1.0 after one.
