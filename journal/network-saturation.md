# Large blocks on a limited network

**Problem.** `fleet` with 64 KiB blocks ran at 5,000 commits/s on 4 virtual machines and collapsed at 40,000 on 14,
with more than half of the CPU idle. Loopback had never limited bandwidth. Each figure below is one run.

## Wrong guesses

- **Cold code.** A warm-up of 50 s instead of 16 s collapsed too.
- **Enough bandwidth.** I measured the links only after five failed runs: 240 to 355 MB/s one way, through a tunnel.
  2,500 commits/s a node need 175 MB/s in and 215 MB/s out. Even a single node failed at that rate.

## First amplifier: every node replays every log

In the collapse the simulators sent 1.4 GB/s and received 0.3 GB/s. By the code, a block read goes to any node, which
asks the leader for the location and after 100 ms replays the shard's log instead. Replay read the last 128 KiB of each
512 KiB segment, nearly all of it block bytes. Two changes followed, and were measured only together:

- `SuffixEstimator` sizes the read from the records of earlier segments.
- A block read probes a slow leader, and postpones the replay by 1 s if the leader answers. The cost is that a block
  read can wait that second for a leader that answers probes but cannot reach the store.

| 2,500 commits/s offered a node | Store reads a node, MB/s | Acknowledged a node and second |
|---|---|---|
| Before, 4 nodes | 116 | 1,220 |
| After, 8 nodes | 17 | 1,290 |

The read traffic fell, but the collapse remained.

## Second amplifier: re-sends

64 nodes reached 40,000 commits/s at the end of the ramp and collapsed within 3 s. The generators then sent 12.9 GB/s
for 2.6 GB/s offered. 300 nodes behaved alike. After 200 ms of silence, which one TCP retransmission timeout produces, a
client re-sent every pending block to another node, which forwarded it to the same leader.

| Option | Verdict |
|---|---|
| A budget of 16 MiB a client | The first repair. It does not scale down: a worker that commits four blocks a second could double its traffic for a minute |
| Re-send only after a leader change | A client whose own link to the leader is broken would never finish |
| **Require evidence, and repay useful re-sends** | Chosen: see [failure detection](client-failure-detection.md#a-busy-link). A superseded request that is still queued is also dropped |

Two small clusters reproduce saturation cheaply. In the first, 4 nodes with links limited to 50 MB/s are offered 3,200
commits/s; the links allow about 2,340. In the second, 3 nodes with unlimited links are offered 7,800, or 511 MB/s.
Each row includes the changes above it, and other work of the same period.

| Change | Limited links: commits/s | Takeovers in 20 s | 3 nodes: commits/s | Sent by clients, MB/s |
|---|---|---|---|---|
| The 16 MiB budget | 1,428 | 0 | | |
| Evidence before re-sending | 1,522, and 937 on later code | 39, and 204 | 3,707 | up to 784 |
| [Load shedding and the client's throttle](overload.md) | 1,106 | 192 | 6,624 | about 520 |
| [Late answers lengthen the nodes' failure timeout](failover.md) | 1,259, 1,959 and 2,019 | 51, 9 and 0 | 6,106 | about 520 |

The client's change cut replayed commits from about 400 a second to about 115, but alone it gained little throughput.
Re-sends after `OVERLOADED` and false takeovers filled the links instead. The third row's first run also found a
violation of P3: a leader answered `OVERLOADED` and then executed the commit.

**A failed attempt.** Store reads still take a quarter of a limited link. I blamed hedged reads that replay the log, and
scaled their delays by the node's read latency. That gave 1,719 commits/s with 42 MB/s of reads instead of 44, and was removed.

## Third amplifier: hedges to a slow server

A run of 20,000 commits/s on 64 nodes had a p99 of 670 ms, in episodes that raised the median of the generators at the
same time. I suspected the busiest shard's link. Sampling every machine showed another cause in two later runs. Keys are
spread over all simulators, so every log waits for the slowest. One of 32 lost a core to its hypervisor and became slow.
Hedges go to the same key, so its traffic doubled to its link's limit, 220 MB/s, and p99 reached 1.3 s.

To reproduce that, one of 4 simulators was limited to 60 MB/s, just above its share of 2,600 commits/s.

| Keys for each [log slot](slot-keys.md) | Commits/s | p99 | Failed or uncertain |
|---|---|---|---|
| One | 1,445 | | 20,454 |
| Always three | 2,592 | 220 ms | 0 |
| **Three after three successive slow writes that later ones overtook** | 2,604 and 2,699 | 0.5 and 4.0 s | 0, but 106 in one warm-up |
| The same, or after one write of 1 s | 2,003 and 2,343 | | 6,554 and 488 |

Always using three keys is best here, because the server never collapses. I did not choose it: every healthy store would
pay with slower takeovers and duplicate objects, and whether Amazon S3 is slow by key is not measured. Detection
takes seconds, and a new leader starts it again. I expected the last row to be better, and cannot explain it.

## Result

64 nodes and 300 hosts sustain 40,000 commits/s: see [scale](release-0.1.0-figures.md#real-machines). That is not due to the
client's change alone. The new runs on 64 nodes have 128 shards instead of 64, and on the same machines the code with only the
16 MiB budget held the rate until a simulator became slow. The collapse itself was not reproduced at that size.

## Method

Results were lost by stopping machines before verification ended, and by scripts that started the load before the nodes
were ready. Medians hid the slow simulator; the three busiest machines for each metric showed it at once.
