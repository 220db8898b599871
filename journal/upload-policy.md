# Who uploads a block

## Problem

Four classes decided whether a block travels in the log: a size limit, a rule for databases that dominate their node, one for those that delay their neighbors, and one for a saturated link.
None helped a database that is larger than its leader's link. 2,000 commits/s of 64 KiB are 131 MB/s in, and moving shards cannot divide a database.
A client also sent every commit above 1 MiB to its first endpoint, so equal connection strings sent all of them to one node.

## Decision

**`UploadPolicy.requiresUpload` decides, on the leader.** The receiving node only skips an attempt whose refusal is certain.

| Blocks are uploaded if | Before |
|---|---|
| They exceed `--inline-commit-bytes`, or are staged | The same |
| Their database exceeds the node's budget: its link's as measured, or as assumed if the cluster has spares, and at most its target load | A fixed 50 MiB/s and 80% of the node's large blocks |
| Their database would delay the small commits of others | The same |
| The link is saturated, and has a queue | The same |
| They exceed the [allowance](narrow-links.md#the-uncertain-outcomes-and-the-goodput) of a link that was recently saturated | |

The fixed rate guessed at the link. On a fast one it [cost 13 ms of the median and half as much again in requests](shared-uploads.md#measurement), and saved only bytes. Such a database is now inline again.

**The leader names uploaders.** Every 500 ms it compares each database's block bytes, uploaded ones included, with the budget. Above it, each response to that database's commits lists other nodes: spares first, one for each budget and one more.
A client sends its blocks to them in turn. Any node that has seen such a response uploads the blocks that it receives, in batches of 8 ms, and forwards descriptors. That includes the node of an HTTP caller which ignores the list.

This adds no control loop. The budget is placement's measurement, and a list expires 10 s after its last response, so a rate near the budget does not alternate between the paths.
Safety is unchanged, because any node could already upload for any leader (R14), and a wrong list only costs a hop.

**Large commits go to a node on the client's host,** or else in turn to eight nodes that differ from client to client. Spreading over the listed endpoints was rejected: a worker that lists its own node and two seeds would send two thirds of its bytes to those seeds.

## A database larger than its link

`bench links --case database` offers 2,000 commits/s of 64 KiB on links of 100 MB/s. One run on 32 idle cores (f9209d7b, `--duration 30s`) acknowledged 2,004 a second, with a p50 of 87 ms, a p99 of 136 ms and 1.32 store bytes for each payload byte.
No commit failed or was uncertain, no shard moved, and the slowest commit of the warm-up took 295 ms.

An earlier build ran at a twentieth of that, once, on three shared cores: `--nodes 5 --shards 4 --rate 100 --link-mbit 40 --precompressed --warmup 55s --node-argument=--min-leaders=1`.
It acknowledged the whole rate, which needs 1.3 links, with a p50 of 114 ms, a p99 of 524 ms and 1.09 store bytes for each payload byte. No commit failed, and the slowest of the warm-up took 3.0 s.
At a tenth of the size in virtual time, the slowest commit of each settled second took 149 to 188 ms.

### Two feedback loops

With the planner that sees links, `BusyDatabaseTest` missed its p99 of 400 ms, 10 s after the load began. A trace of each link showed two loops:

1. Descriptors waited on the leader's full link, so attempts through an uploader stalled. The client then avoided that uploader for 10 s, and sent its blocks to the leader.
2. The uploader count follows the decided rate. A saturated leader decided 2.9 of the 13 MB/s offered, named one uploader, and saturated that one too.

| Change | Seeds that settle | After the leader's crash |
|---|---|---|
| The count follows a peak of the rate, with a half-life of 20 s | 3 of 6 | 6 of 6 |
| That, and a request keeps its uploader while it waits for a permit | 2 of 6 | 6 of 6 |
| Clients avoid no named uploader after a stall (chosen) | 10 of 12 | 4 of 4 |
| That with the peak, with or without the kept uploader | 5 of 6 | |
| That with the peak, and eight uploaders while the leader's link is saturated | 16 of 16 | **0 of 4** |

The last row is the commit "Name eight uploaders while a leader's link is saturated". It breaks the second loop, but then no uploader ever measures its link. The only measurement dies with
the leader, and the successor saturates its own link when the hints expire. So that commit needs a successor that inherits the measurement. Until then, the second loop remains: the two failing seeds had a p99 of 4 and 5 s.

With [credits](credits.md) and more uploaders for each budget, both tests of `BusyDatabaseTest` pass for 12 of 12 seeds. The two changes were not tested apart.

### Uploaders before a measurement

On [real machines](full-load.md), the leader of a database with 2,000 commits/s carried 1,650 of them inline. It ran short of CPU time before its link was measured, so it named no uploader, and the cluster collapsed.
Waiting for a saturation is thus too late. The budget now also exists without a measurement, as the capacity that placement assumes: 27 MB/s at first, and at most the target load. It applies only if the cluster has spares,
so a few large nodes keep a busy database inline. The price is one more store write of latency for the six busiest of Hibrook's databases, until the assumed rate has grown.

| Change | `BusyDatabaseTest`, by seed |
|---|---|
| Twice as many uploaders, so that the count doubles in each window while they are saturated | 4 of 6 pass. One settles late (p99 730 ms), and one successor saturates its link (3.9 s) |
| That, and nodes keep a measurement whose node has left | 4 of 5 pass, including that successor. The late one is unchanged |

Spares are chosen by rendezvous hashing. Consecutive offsets had given `bench-0` and `bench-1` nearly the same ones.

## The size limit stays at 1 MiB

The design estimated that an upload pays from 640 KiB, and proposed a limit of 512 KiB. These are single runs of `fleet --precompressed` with one node, 30 MB/s and a window of 8 s, on three shared cores.

| Block | Path | p50 ms | p99 ms | USD per million | Store bytes |
|---|---|---|---|---|---|
| 500 kB | Inline | 67 | 133 | 6.8 | 2.06 |
| | Uploaded | 105 | 195 | 15.4 | 1.06 |
| 1 MB | Inline | 72 | 133 | 10.4 | 2.34 |
| | Uploaded | 115 | 188 | 18.2 | 1.04 |

At this load an upload saves only bytes, and the link's rules upload when those matter. So the limit was not lowered. Crossing it costs one small store write, about 40 ms, wherever it is.
A higher one would remove that step, but by the `s3` profile a segment of 4 MB takes 100 ms longer, for every commit of its node. That was not measured.

## Commits above the limit

`bench sizes --nodes 1 --shards 4 --commits 75` ran once on each build, on four shared cores. The blocks are JSON, and the figures exclude their compression, which takes 15 ms for each stored MB.

| Blocks | p50, p99 ms before | After |
|---|---|---|
| 1 of 64 KiB | 55, 88 | 54, 91 |
| 1 of 950 kB | 70, 110 | 62, 137 |
| 1 of 1.15 MB | 112, 181 | 108, 181 |
| 1 of 2 MB | 127, 208 | 120, 203 |
| 1 of 4.15 MB | 189, 386 | 172, 275 |
| 14 of 64 KiB | 65, 114 | 69, 107 |
| 18 of 64 KiB | 113, 249 | 107, 167 |
| 60 of 64 KiB | 172, 283 | 120, 171 |
| 8 of 500 kB | 176, 319 | 121, 180 |

The worst gap was that of many blocks, which shared one object of up to 4 MB. A commit above 1 MiB now writes objects of about 1 MiB in parallel, or of an eighth of a larger one. That gains 50 ms for three more writes.
Those writes also get the read-backs and hedges of a segment, which is the only change for a single block. Its gain of 4 to 17 ms is hardly above the noise, as the unchanged inline rows show. Staged batches keep their large objects.

The step of 40 to 45 ms at the limit remains. It is the log write that must follow the upload. Only a block that spans several segments would avoid it, and every reader of an unsettled block would have to join those.

## Limits

- A leader knows its budget only after its link was saturated once. In `BusyDatabaseTest`, with links of 10 MB/s, commits took up to 3.6 s during the first 8 s. None failed.
  At first a successor had to measure its own link too, which cost as much again. It now starts with the measurements of the other nodes.
- Two such databases can choose the same spare by chance.
- A commit that adds and removes more than two blocks shares no upload, because it may need several decisions.
