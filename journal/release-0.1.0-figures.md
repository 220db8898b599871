# The figures of release 0.1.0

These are the measurements that release 0.1.0 published, with the commit and the conditions of each run. That release wrote one log for
each shard and had 32 shards by default, so its store costs and its advice on shard counts do not carry over.
[docs/performance.md](../docs/performance.md) has the current figures.

## Performance

At 40,000 commits/s on 12,000 databases, commit p99 is **68 ms**, 0.66 times that of one store write. The target of
400,000 commits/s was met in two of three runs, and those for failover in five of nine. **One run of each missed by far.**
No run had a verification failure.

**The store is [simulated](../dev/store-simulator.md)**, with the `s3` profile unless stated. Nothing here was measured on S3.
Three nodes, the simulator and the workers share one 32-vCPU AMD EPYC virtual machine with 125 GiB and JDK 17.0.15.
`fleet` is of commit f514baf, and the rest of the code of ec5a578 unless stated.
Cells are the median (range) of three runs unless stated. **Scaled** means blocks below the real size of 64 KiB.
[Benchmarks](../dev/benchmarks.md) has the method, [scale](#scale) has reads, old databases and imports.

### Many databases

Scaled (median 2 KiB): `bin/varve bench fleet --warmup 12s --duration 10s`. Every run met every target below.

| | Result | Target | Tag `baseline` |
|---|---|---|---|
| Commits/s | 39,868 (39,829 to 39,872) | 40,000 offered | 18,216 (17,942 to 21,685) |
| Failed or uncertain | 0 | 0 | 104,120 (76,234 to 165,949) |
| p99, ms | 68.2 (67.7 to 68.5) | | Unbounded |
| p50, ms | 43.5 (43.4 to 43.6) | | 9,699 (7,582 to 13,779) |
| p99 to one store write's | 0.66 (0.65 to 0.67); quiet tenants 0.66 | 0.9 | |
| p50 to one store write's | 1.06 (1.05 to 1.06); quiet tenants 1.05 | 1.2 | |
| Store writes a commit | 0.182 (0.182 to 0.183) | 0.2 | 0.046 (0.043 to 0.048) |
| USD per million commits | 1.01 in each run | 1.25 | 0.35 (0.33 to 0.37) |
| Node cores | 9.2 (8.9 to 9.4) | | 14.2 (13.9 to 14.6) |
| Generator lateness p99, ms | 0.8 to 1.1 | | 162 to 1,320 |
| Simulator overhead p99, ms | 2.4 to 3.9 | | 23 to 25 |

Three runs of ec5a578 on another machine of the same type had a p99 of 66 to 67 ms, at 1.03 to 1.04 USD per million commits.
Hedging sends 3.7 bytes to the store per payload byte. The baseline saturates the machine, partly because its
[generator](load-generator.md) and client cost more (14.5 cores against 5.3), so the gain is not the
nodes' alone. With 15 s of warm-up, [one of three baseline runs](baseline.md) kept up, with a p99 of 378 ms.

### One database, against peers

`bin/varve bench WORKLOAD --peer PEER --store-profile PROFILE --warmup 12s --duration 10s`. The load is 2,000 commits/s
unless stated; `hot` is scaled (1 KiB) and `blocks` real-size. The target is half of SlateDB's p99. Times are in ms.

| Workload | Profile | Varve p50 | Varve p99 | Peer | Peer p50 | Peer p99 | p99 ratio of each run |
|---|---|---|---|---|---|---|---|
| `hot` | `s3` | 41 | 65 (63 to 68) | `slatedb` | 74 | 190 (162 to 199) | 0.33, 0.40, 0.34 |
| `hot` | `s3-wide` | 26 | 55 (50 to 108) | `slatedb` | 58 | 166 (150 to 181) | 0.31, **0.65**, 0.33 |
| `blocks --block-size 65536` | `s3-wide` | 46 | 94 (91 to 96) | `slatedb` | 85 | 217 (191 to 221) | 0.43, 0.50, 0.41 |
| `hot --rate 20000`, one run | `s3-wide` | 33 | 61 | `slatedb` | 75 | 206 | 0.30 |
| `hot`, one run of the earlier commit 1a79aa9 | `s3` | 52 | 82 | `iceberg` | 419 | 612 | 0.13 |

The medians meet the target, and the bold run misses it. Varve's part of that run had a generator lateness p99 of 16 ms
and a simulator overhead p99 of 31 ms, against at most 4.8 and 6.9 ms elsewhere. At 20,000/s, SlateDB's binding delay
(p99 24 ms) favors Varve. A few slow writes decide [SlateDB's](peers.md) p99 in so short a run.

SlateDB's operation is one durable put. Iceberg's is a file upload and a shared fast append, with the catalog in memory.
Both run inside the writer's process, without a commit's RPC, own version, precondition or request ledger. SlateDB's
requests cost far less: 0.06 against 1.05 USD per million commits for `hot` on `s3`.

### Large blocks

Real-size, one run: `bin/varve bench blocks --warmup 12s --duration 10s`

| Load | p50, ms | p99, ms | Bytes sent per payload byte (target 1.3) |
|---|---|---|---|
| 2,000/s of 64 KiB | 70 | 112 | 1.25 (1.22 on `s3-wide`, above) |
| 200/s of 64 KiB to 4 MiB | 81 | 288 | 1.08 |

### Latency against load

Scaled (1 KiB, 120,000 databases): `bin/varve bench peak --rate 400000 --duration 8s`, and
`--warmup 16s --duration 5s` for the lower rates. Each row is one run. No commit failed or was uncertain.

![Commit p99 rises from 66 ms at 50,000 commits/s to 136, 160 and 3,086 ms in three runs at 400,000](latency-by-load.svg)

| Offered/s | Acknowledged/s | p50, ms | p99, ms | Commits per node CPU second | Lateness, simulator overhead: p99, ms |
|---|---|---|---|---|---|
| 50,000 | 50,009 | 42 | 66 | 6,953 | 0.5, 1.3 |
| 150,000 | 150,015 | 51 | 87 | 15,929 | 3.4, 5.3 |
| 300,000 | 300,094 | 63 | 115 | 26,548 | 6.2, 5.1 |
| 400,000 | 399,600 | 74 | 136 | 30,481 | 17, 6.9 |
| 400,000 | 398,434 | 80 | 160 | 29,413 | 28, 7.9 |
| 400,000 | 394,702 | 101 | **3,086** | 29,148 | 103, 12 |

The target is 400,000 commits/s with a p99 under twice one store write's. The ratios were 1.2, 1.4 and **29, a miss**.
All three runs met the target of 25,000 commits per node CPU second. The machine has no headroom at this rate: the
generator runs late, and [earlier runs](commit-cpu.md#reaching-400000-commitss), in which the host withheld
6 to 12% of the CPU, collapsed or shed load.

### Failover

Scaled, under the `fleet` load: `bin/varve bench failover --warmup 12s --duration 33s --time-series failover.csv`.
No read failed and no outcome was uncertain. No fault-free run had a takeover. Times are in ms, and misses are bold.

| | Median | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|---|
| Longest write stall, SIGTERM | 154 | 154 | 146 | **286** | 250 |
| Longest write stall, SIGKILL | 313 | 284 | 313 | **4,526** | 350 |
| Longest write stall, SIGSTOP | 861 | 861 | 725 | **Unbounded** | 1,000 |
| Read p99, SIGTERM | 100 | 87 | 100 | 198 | 500 |
| Read p99, SIGKILL | 145 | 128 | 145 | **2,136** | 500 |
| Read p99, SIGSTOP | 299 | 299 | 241 | **3,983** | 500 |
| Longest stall when a node returns | 210 | 210 | 206 | Unbounded | |
| Failed commits | 0 | 0 | 0 | **67,306** | 0 |
| Commit p99 of the whole run | 182 | 182 | 160 | Unbounded | |
| Generator lateness p99 | 4.0 | 4.0 | 2.9 | 2,433 | |
| Simulator overhead p99 | 13 | 13 | 4.6 | 436 | |

Unbounded means that commits failed. In run 3 the generator and the simulator fell behind too, so the machine was
saturated. The host withheld the most CPU in that round, but whether the host or Varve started the backlog is not known.

Six more runs on another machine of the same type had no failed request. Their SIGKILL stalls were 304, 346, 348, **410**, **410** and
**654** ms, so **four of all nine runs miss that target**, and the median is 348 ms. The six met the other targets: stalls of 137 to 174 ms for
SIGTERM, 684 to 798 ms for SIGSTOP and at most 234 ms at a return, and a read p99 of at most 356 ms.

The plot shows run 1; each point is the worse of two 100 ms intervals. Latency rises again about 6 s after each
restart, so the window may end before the killed node has all its shards back.

![Commit latency through SIGSTOP, SIGTERM and SIGKILL of the leader](latency-during-failover.svg)

### Limits of these figures

The linked experiments are of earlier commits, and were not repeated.

- **Hedging needs independent delays.** When the whole store has [slow periods](write-policy.md), the p99 of
  an eighth of `fleet` rises from 70 to 138 ms (one write: 166 to 190 ms).
- **If overlapping writes to a key get 409**, each copy gets [its own key](slot-keys.md), and `fleet` keeps a
  p99 of 65 ms (65 to 76). Takeovers are not hedged there: in one scaled run, SIGKILL stalled writes for 395 ms.
- **[Read-backs](read-backs.md) gain nothing if writes become visible late.** The simulator applies a write at
  a uniformly random instant of its latency. If it does so in the last tenth, small commits are as fast, but the p99 of
  64 KiB commits rises from about 100 to about 120 ms.
- **Failover needs spare CPU.** On a busy machine or host, SIGKILL [stalled writes](failover.md) for 436 to
  617 ms. [Scale](#partitions) has the stalls during partitions.
- **The windows are short**, 5 to 33 s on a new cluster, so they say little about index merges or rare pauses.
- **The host withheld CPU.** Time that the vCPUs waited for it, as a share of the CPU time used, is known only for whole
  rounds of runs. It was 0.2 to 1.5% for `fleet` and 0.5 to 2.3% for the baseline. The three rounds of `failover` and
  `peak` had 2.1%, 4.1% and 5.1%, in the tables' order. The peer rounds had 8.5% (with the run at 20,000/s),
  21% (with the large blocks) and 1.4%.

## Scale

Each figure is labelled **real-size** (measured at the stated count), **scaled** (measured on a smaller load) or
**extrapolated** (computed from measurements). [Benchmarks](../dev/benchmarks.md) describes the commands.

### Size and age

These runs used the simulator's `s3` profile on one 32-core machine. Except for the reads, they precede commit `dee6315`,
and other work kept the machine busy (load average 25 to 100).
Blocks are tiny except in scans; a block's index entry has about the same size for any block size.

#### An old database

Real-size counts: `bin/varve bench aged --versions 10000000 --databases 120000 --duration 40s`. The old database has
10 million versions, blocks and random idempotency keys. Nodes have 4 GiB heaps.

| | Old | New | Ratio | Target |
|---|---|---|---|---|
| Commit p50, p99 | 49, 137 ms | 49, 137 ms | 1.00 | 1.5 |
| Longest commit after SIGKILL of the leader, median of 5 | 297 ms | 291 ms | 1.02 | 1.5 |

The largest live heap was 537 MiB, most of it cache. The same command times each operation after a restart of all nodes.
1x is the default size (scaled: 1 million versions, 12,000 databases) and 10x the real size. An operation's memory on a node
is given as the index bytes that it loads. The client, including fsck, ran in a 1 GiB heap.

| Operation | ms, 1x | ms, 10x | KiB loaded, 1x | KiB loaded, 10x |
|---|---|---|---|---|
| Commit | 53 | 42 | 0 | 0 |
| Commit that removes an old block | 73 | 68 | 16 | 16 |
| Outcome by idempotency key | 71 | 71 | 16 | 52 |
| Outcome by request id | 104 | 95 | 203 | 275 |
| Latest snapshot | 29 | 32 | 0 | 0 |
| Snapshot by version | 48 | 59 | 92 | 134 |
| Snapshot by time | 181 | 257 | 537 | 1,526 |
| Snapshot by a recent tag | 33 | 30 | 9 | 0 |
| Read a block | 99 | 63 | 36 | 22 |
| List tables | 43 | 47 | 25 | 65 |
| List 12,000 or 120,000 databases | 284 | 401 | 47 | 6 |
| List 10,000 versions | 727 | 523 | 2,422 | 2,889 |
| List 10,000 blocks | 512 | 317 | 1,955 | 2,424 |
| Diff across 100 versions | 179 | 144 | 141 | 114 |
| Restore | 48 | 39 | 0 | 0 |
| Expire (release follows in the background) | 49 | 45 | 0 | 0 |
| fsck | 79,000 | 509,219 | 571,986 | 11,585,938 |

A search by time is logarithmic. Complete listings and fsck are linear. So is a diff across a restore, expired versions,
more than 50,000 versions or more than 200,000 removals, which lists both versions in full.

#### Reads

Real-size: `bin/varve bench read --scan-mib 1536 --warmup 3s --duration 5s --databases 500`, median (range) of three runs on an
idle machine. Blocks compress 2:1, so a scan returns twice the stored bytes below.

| | Result | Target |
|---|---|---|
| Latest version of a quiet database, p99 | 48 ms, 0.67 (0.66-0.71) of one store read's | 1.2 |
| Cold scan, 4 MiB blocks | 1.43 (1.34-1.58) GB/s stored | 1 GB/s |
| Cold scan, 64 KiB blocks | 1.14 (1.06-1.22) GB/s stored | 1 GB/s |
| Cached scan, 4 MiB and 64 KiB blocks | 2.06 (1.91-2.07) and 2.64 (2.28-2.93) GB/s stored | |

`SizeAndAgeTest` counts sequential store round trips in virtual time (scaled: 6,000 and 60,000 versions):

| What is cold | Open any version by number | And list its first 100 blocks |
|---|---|---|
| The index cache of a new leader | 2 | at most 4 in all |
| Everything but the `cluster` object: a reader without a leader, with up to 250 segments after the checkpoint | at most 4 | not counted |
| The same, with 500 segments after the checkpoint | 5 | not counted |

A busy shard has up to 5 s of log, about 400 segments, after its checkpoint. A takeover in that time adds one or two round trips.

#### Idle databases

An idle shard sends about one store request a minute, with one database or with 120,000 (real-size, in virtual time:
`SizeAndAgeTest`).

#### Memory over time

Scaled: `bin/varve bench soak --shards 8`. In 30 minutes, 3.6 million commits met 90 signals and 435 takeovers, with no
error, uncertain outcome or violation. The figures are each period's maximum on the two nodes that were never restarted.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Live heap after a full collection, MiB | 159 | 177 | 183 | 184 | 181 | 184 |
| Resident size, MiB | 804 | 822 | 833 | 838 | 841 | 845 |
| Most sorted runs in one family | 9 | 10 | 11 | 12 | 12 | 13 |
| Index size, MiB | 185 | 366 | 549 | 733 | 917 | 1,099 |

The heap is flat once the two 64 MiB caches are full. Resident size still rose by under 1 MiB a minute at the end.
Runs grow with the logarithm of the size, so merges keep up.

#### A large shard

Real-size count: `bin/varve bench index --blocks 100000000 --shards 1 --nodes 2 --databases 400 --store-on-disk`.
It takes 20 minutes and about 35 GB of disk.

| | 10 million blocks | 100 million blocks |
|---|---|---|
| Blocks committed a second | 180,000 | 192,000 |
| Index size, of which filters and page indexes | 809 MiB, 15 MiB | 8,255 MiB, 150 MiB |
| Size of `root` | 13 KiB | 106 KiB |
| Live heap of 4 GiB | 215 MiB | 740 MiB |
| Most sorted runs | 10 | 20 (peak 26), and 11 once merges ended |

Flushes and merges wrote up to 70 MiB/s, and each byte 4.8 times. This load is 150 times a shard's share of 40,000
commits/s, and left 7 minutes of merging. At 100 million blocks, a takeover delayed commits by 269 ms. After a restart
of all nodes the first commit took 168 ms and the first block read 248 ms, while the filters loaded in the background.
Then reading a random block took 65 ms and removing one 77 ms, each with one index page from the store.

#### 900 TB

Extrapolated from 446 index bytes a commit, 15 KiB of `root` for each GiB of index and 1.6 filter bytes a block. The index size
is an upper bound: one commit with an idempotency key for each block, and no ledger trimming.

| Block size, shards | Blocks a shard | Index a shard | `root` | Block filters a shard |
|---|---|---|---|---|
| 1 MiB, 32 | 27 million | 11 GiB | 0.2 MiB | 40 MiB |
| 64 KiB, 32 | 429 million | 178 GiB | 2.6 MiB | 644 MiB |
| 64 KiB, 256 | 54 million | 22 GiB | 0.3 MiB | 81 MiB |

Each idempotency key adds 2.5 bytes of filter. A 4 GiB heap reserves 307 MiB for the filters of all shards that a node
leads or stands by for. Beyond that, keyed commits and removals can need an extra store read. Choose the shard count so
that a shard stays below 100 million blocks: 900 TB of 64 KiB blocks needs 256 shards.

### Many nodes

Real-size node counts, in virtual time: `./mvnw -pl :varve-server -am test -Dtest=LargeClusterTest -Dvarve.nodes=1000
-Dvarve.shards=256 -Dvarve.idleSeconds=30`. The largest run had a 16 GiB heap and took 11 minutes.

| Nodes, shards | 100, 128 | 300, 256 | 1,000, 256 |
|---|---|---|---|
| Takeovers when all nodes start at once | 128 | 256 | 256 |
| Shards moved by a leader's SIGKILL, its SIGTERM, a join | 1, 1, 1 | 1, 1, 0 | 1, 1, 0 |
| Idle requests to other nodes, per node and second | 46 | 35 | 19 |
| Membership writes and listings a second, in all | 10 | 11 | 39 |
| Their price, USD a month (extrapolated) | 135 | 140 | 500 |

If nodes start one after another, the first take all shards and hand them over once, about 5 s after the last join.
In virtual time, 40 nodes started 1.5 s apart made 252 takeovers for 128 shards, and 300 nodes started within 14 s made
389 for 256. One 8-core machine has run 82 node processes with 160 MiB heaps in 14 GiB (scaled).

#### Partitions

Scaled, one run each on one 32-core machine: `bin/varve bench failover --partition --warmup 12s --duration 24s`, and
again with `--nodes 10 --rate 10000`. All nodes reach the store. No request failed or was uncertain, and verification
found no violation. Each cell is the longest write stall (target: 1,000) and the read p99 (target: 500), in ms.

| Cut | 1 of 3 nodes, 40,000 commits/s | 3 of 10 nodes, 10,000 commits/s |
|---|---|---|
| From the other nodes | 323, 392 | 866, **1,845** |
| From nodes and workers | 865, 285 | 974, 442 |
| Only what they send | 710, 292 | **1,152**, **544** |
| Only what they receive | 757, 264 | 782, 361 |

Ten new JVMs overloaded that machine at times: the simulator's overhead had a p99 of 67 ms.

#### 10,000 clients

Real-size count, one run: `bin/varve bench failover --warmup 12s --databases 1 --rate 2000 --workers 10
--clients-per-worker 1000`. Each client has its own connections. The run needs an otherwise idle 32-core machine, and
had 20,000 file descriptors a process. No request failed or was uncertain, and verification found no violation.
Commit p50 was 41 ms and p99 152 ms, including the three failovers.

| Signal to the leader | Longest write stall, ms | Read p99, ms | Stall when the node returns, ms |
|---|---|---|---|
| SIGSTOP | **1,125** | **1,015** | 225 |
| SIGTERM | 122 | 302 | 159 |
| SIGKILL | **641** | 245 | 158 |

Bold figures exceed the targets for `fleet`. Each client sends a request every 5 s, so it detects a silent leader alone
and then opens a new connection. The SIGKILL figure precedes a [fix](failover.md#why-sigkill-is-not-instant) for sockets that close late.

### Real machines

These are single runs on virtual machines with 4 GiB a core, by the [method for several machines](../dev/benchmarks.md#several-machines).
Unless stated, each node, simulator (`s3` profile) and generator had its own 4-core machine. Their network is a tunnel
with a round trip of 2 to 3 ms, which carried 130 to 350 MB/s each way for a machine. Processor speeds can differ by a factor of 2.
The 64-node run is of commit `9c7da6c`, and the 300-host run of `bf7216c`. All precede the client's current overload handling.
Each generator has its own share of the 12,000 databases, so the busiest database gets about 100 commits/s at most, not 2,000.

#### Throughput

Real-size blocks: `bin/varve bench fleet --block-size 65536`, with 20 s measured. 40,000 commits/s are 2.6 GB/s.
Each run was verified, with no violation, failed request, uncertain outcome or takeover under load. The offered rate was
the limit of each; the shortfall is version conflicts. One store write had a p50 of 45 to 47 ms and a p99 of 102 to 107 ms.

| Nodes | Shards | Simulators, generators | Offered a second | Acknowledged a second | p50, p99, p99.9 ms | USD per million commits |
|---|---|---|---|---|---|---|
| 8 | 16 | 4, 5 | 5,000 | 5,003 | 71, 120, 145 | 1.63 |
| 16 | 32 | 8, 10 | 10,000 | 9,999 | 73, 123, 149 | 1.59 |
| 32 | 64 | 16, 20 | 20,000 | 19,932 | 73, 124, 151 | 1.58 |
| 64 | 128 | 32, 40 | 40,000 | 39,700 | 72, 124, 152 | 1.74 |
| 300 | 256 | 47, 300 | 40,200 | 39,956 | 68, 117, 143 | 3.26 |

In the last run all machines had 3 cores, and each of the 300 hosts ran a node and a generator on 1.3 of them. When all
generators then began to verify at once, 109 shards changed leader needlessly.

| A limit that other runs met | Result |
|---|---|
| Nodes' cores and links: 3 nodes, 7,800 commits/s offered | 6,106 and 6,624 a second. Clients sent about the offered bytes, and the excess failed without effect |
| Links limited to 50 MB/s: 4 nodes, 3,200 offered | 1,259 to 2,019 a second of a possible 2,340, in three runs, with up to 51 takeovers. 1 to 6% of the commits were uncertain or unanswered 30 s after the load |
| One of 4 simulators at its link's limit: 2,600 offered | All acknowledged, with a p99 of 0.5 and 4.0 s. Every log waits for the store's slowest server until its hedges avoid it |

[The journal](network-saturation.md) has the analysis.

#### Faults

Real-size blocks at a scaled rate: 10 nodes, 32 shards and 10 simulators, under 4,200 commits/s. Three more workers
[recorded a history](../dev/verification.md#checking-your-own-cluster). The faults followed each other in one run of 200 s.

| Fault | Slowest commit, s | Slowest read, s |
|---|---|---|
| Power loss of a node | 0.85 | 0.43 |
| Its restart | 0.46 | 1.7 |
| 3 nodes cut off from the other 7 for 6 s; clients and the store reach all | 0.67 | 0.83 |
| Everything that one node sends is dropped for 6 s | 0.85 | 0.44 |
| Two nodes' clocks stepped by +30 s and -30 s, and back | under 0.23 | under 0.23 |
| 1 of the 10 machines destroyed | 0.94 | 0.39 |
| Rolling restart that waits for `/readyz`: 7 nodes before the load ended | 0.42 | 2.2 |

The benchmark verified 901,126 versions, with no violation and no failed or uncertain request. The checker found no
violation in 150,502 calls; it attributed all 66 uncertain outcomes to superseded requests. The slowest reads came in
the first seconds of a restarted process.

Real-size: 7 of the 64 nodes were destroyed at once under 40,000 commits/s. Only their 14 shards moved, and 1.9 million
versions were verified with no violation or failed request. The slowest commit took **1.7 s**, above the 1 s target
for one node's loss, and the slowest read 1.6 s.

### Overload

A node [sheds](../core/varve-server/README.md#overload) what it cannot serve. Above 90% of its CPUs it also writes fewer, larger segments, without
simultaneous copies. [The design](overload.md) has the reasons.

The results below are of release 0.1.0: medians (ranges) of three scaled runs of `bin/varve bench overload`, on 32 cores that other work kept
busy (load average 13 to 135). Each was verified, with no violation, uncertain outcome or takeover.

#### Three times the capacity

One node with one CPU and a 4 GiB heap (`--nodes 1 --warmup 20s`) got half of its peak, three times the peak for 20 s, and half again.

| | 1 KiB commits | 64 KiB commits |
|---|---|---|
| Peak of a rising load (one run), commits/s | 37,674 | 6,871 |
| Goodput during the surge, commits/s | 47,166 (40,322-48,467) | 6,248 (5,073-7,549) |
| The same, % of that peak | 125 (107-129) | 91 (74-110) |
| The same, % of the run's best five seconds | 87 (80-88) | 78 (67-81) |
| p50 of acknowledged commits, ms | 335 (334-456) | 415 (303-422) |
| p50 until an excess commit fails without effect, ms | 4,481 (4,020-4,788) | 3,144 (3,127-3,189) |
| Seconds after the surge until new commits' p99 stays below 1 s | 1 (0-3) | 0 (0-1) |
| The node's peak resident size, MiB | 4,414 (4,411-4,424) | 4,442 (4,440-4,446) |

**The target of 90% is met in the median, but missed by one 64 KiB run, and against each run's best five seconds.**
Compilation and checkpoints share the node's CPU, so throughput varies by a factor of two from second to second.
After the surge, p99 was typically 150 to 300 ms while the clients' backlogs drained. Before it, the node also stalled for up to
several seconds at half load, and 374 to 1,852 of those 1 KiB commits failed without effect.

A burst of 200,000 commits of 1 KiB to a newly started node with two CPUs completed in 16 s with no failure (one run).

#### Stalled readers

160 connections each requested a 4 MB block 64 times from a node with a 2 GiB heap, and read nothing. The node's resident
size peaked at 2,549 MiB (2,527-2,597). Two other readers of that block kept medians of 10 ms (9-12) over gRPC and 19 ms (16-21)
over HTTP; their slowest reads took 0.4 s (0.4-0.5) and 1.9 s (1.8-2.0). No commit failed, and commit p99 rose from 73 ms (72-74) to 81 ms (80-99).

#### Store faults

Each fault lasted 8 s, under 4,000 commits/s of `fleet` on 3 nodes, which normally send 9,762 (9,589-9,967) store requests a second.
No call failed.

| Fault | Store requests/s during it | Most in a second after it | Commits/s during it | Their p99, s | Recovery, s |
|---|---|---|---|---|---|
| 503 for half of the time, in 500 ms bursts | 2,078 (1,895-2,159) | 10,351 (10,114-10,386) | 3,987 (3,968-4,011) | 1.1 (0.7-1.1) | 1 (1-2) |
| Limit of 1,000 requests/s | 3,130 (2,962-3,252) | 9,976 (9,463-10,164) | 2,772 (2,564-3,075) | 7.6 (6.7-7.7) | 2 (1-2) |
| Tenfold latency | 3,692 (3,634-3,916) | 9,919 (9,479-10,053) | 3,843 (3,826-3,846) | 0.7 | 1 |
| Outage | 1,092 (1,079-1,094) | 16,628 (16,159-21,457) | 20 (19-25) | 8.2 (8.2-8.3) | 1 |

Over a fault and the following 8 s, clients sent at most 1.08 attempts a commit.

### Imports

`bin/varve bench import --warmup 8s --duration 8s`, after a warm-up import of the same size, beside 4,000 commits/s of other tenants,
on an otherwise idle 32-core machine. The last row has `--duration 12s --imports 5000 --batches 10 --batch-size 4000`. Every run was verified.

| | Time of each run, s | Other tenants' p99 ratio |
|---|---|---|
| Target | 3 for 2 GB | 1.5 |
| 2 GB in 500 batches (real-size) | **4.4, 3.3, 3.7: missed** | 1.18, 1.10, 1.16 |
| 5,000 concurrent imports of 10 batches of 4 KB (scaled) | 9.1, 9.1 | **2.6, 2.0: missed** |

## Sizing

Figures are labelled as in [scale](#scale). All come from the store simulator's `s3` profile, not from Amazon S3.
With 64 KiB blocks, 64 nodes and 300 hosts have each [sustained 40,000 commits/s](#real-machines). Leave headroom
on the network: on a saturated link, commits take seconds and the excess fails.

### Shards

The count is fixed when the store is initialized. Take the largest result of these rules.

| Mean per shard | Evidence |
|---|---|
| At most 1,250 small commits/s | Scaled: this is `fleet` on 32 shards. At 12,500 commits/s a shard, [`peak`](#performance) has about twice its p99 |
| At most 20 MB/s of inline blocks | Real-size: p99 is 117 ms at 10 MB/s and 124 ms at 20 MB/s |
| At most 100 million blocks | Real-size count: see [a large shard](#a-large-shard) |

One database never spans shards. Over loopback, one shard sustained 2,000 commits/s of 64 KiB (131 MB/s) with a p99 of
146 ms (real-size). More shards batch less, so they cost more store writes for each commit.

### Nodes

| Resource | Rule | Evidence |
|---|---|---|
| CPU | 1 core for 4,500 small commits/s, or for 1,000 commits/s of 64 KiB | Scaled; real-size blocks |
| Network | 1.1 times the payload in and 1.3 times out. Keep the payload below a quarter of the link | Real-size blocks, on links of about 240 MB/s: nodes with up to 57 MB/s kept their latency, and 4-core nodes saturated at about 140 MB/s |
| Heap | 4 GiB for each 307 MiB of filters, counting the shards that a node leads or stands by for | [Extrapolated](#900-tb) |

### Two deployments

The blocks are 64 KiB. In the smaller deployment, traffic and the price of 3.26 USD per million commits are **real-size**,
from a 20 s run on 300 hosts. Every other figure is **extrapolated**, with the same load on each shard.

| | 12,000 databases, 40,000 commits/s, 900 TB | 120,000 databases, 400,000 commits/s, 9 PB |
|---|---|---|
| Shards | 256 | 2,560 |
| Nodes, one on each host | 300 | 1,000 |
| Node cores in all, without headroom | 40, or 110 with a tunnel as the network (real-size, 64 nodes) | 400 or 1,100 |
| Mean traffic of a node, in and out | 10 and 11 MB/s | 30 and 34 MB/s |
| Block filters on a node | 162 MiB | 415 MiB |
| Heap of a node | 4 GiB | 8 GiB |
| Store requests, USD a month | 338,000 | 3,380,000 |
| Membership, USD a month | 140 | 500 |
| Storage at an assumed 0.023 USD per GB-month | 21,000 | 207,000 |

Any node can lead the busiest database, so each needs that database's CPU and bandwidth: 2 cores and a link of
525 MB/s for 2,000 commits/s. The request bill assumes the full rate for 30 days, which writes 6.8 PB a month in the
smaller deployment; scale it by your mean rate. 128 shards cost 180,000 USD a month, and suffice up to 800 TB.
With 2 KiB blocks, 32 shards suffice for 40,000 commits/s, and their
log writes cost about 98,000 USD a month (modelled).

## Tables

`dev/peers/duckdb/compare [ROW_COUNT]...` starts a cluster with the `none` store profile, and compares whole commands with DuckDB writing
and reading local Parquet. These are seconds for release 0.1.0 on 32 cores, median (range) of three runs:

| Rows | Command | Varve | DuckDB | Ratio |
|---|---|---|---|---|
| 10 million | Import CSV (922 MB) | 3.32 (3.24-3.46) | 2.60 (2.47-2.63) | 1.3 |
| 10 million | Import JSON Lines (1,634 MB) | 3.53 (3.25-3.62) | 2.12 (2.08-2.39) | 1.7 |
| 10 million | Import Parquet (398 MB) | 1.65 (1.63-1.80) | 1.02 (0.92-1.06) | 1.6 |
| 10 million | Scan 7 columns | 1.06 (1.00-1.27) | 0.48 (0.45-0.56) | 2.2 |
| 10 million | Scan 1 column | 0.92 (0.88-0.96) | 0.29 (0.26-0.31) | 3.2 |
| 1,500 | Import CSV | 0.71 (0.70-0.72) | 0.34 (0.33-0.36) | 2.1 |
| 1,500 | Import JSON Lines | 0.64 (0.59-0.69) | 0.25 (0.24-0.27) | 2.6 |
| 1,500 | Import Parquet | 0.57 (0.56-0.60) | 0.25 (0.24-0.27) | 2.3 |
| 1,500 | Scan 7 columns | 0.53 (0.50-0.59) | 0.23 (0.21-0.29) | 2.3 |
| 1,500 | Scan 1 column | 0.54 (0.46-0.59) | 0.25 (0.21-0.28) | 2.2 |

About 0.5 s of each command is start-up. JSON Lines is parsed on all cores, and a JSON array on one.
[The journal](tables-speed.md) has the analysis.

## Fault tests

One run each, on a 32-core machine with other load. None had a violation.

| `bin/varve fault-test ...` | Faults | Acknowledged | Replayed | Uncertain |
|---|---|---|---|---|
| `failover --duration 300s --concurrency 256` | 120 | 3,397,692 | 131,726 | 0 |
| `late-retry --duration 40s` | 26 | 4,900 | 1,609 | 912 |
| `import-crash --duration 60s --store-profile s3` | 36 | 4,283 | 543 | 212 |
| `lease-race --duration 40s` | 20 | 582 | 46 | 183 |
| `store-faults --duration 60s` | 30 | 3,749 | 537 | 1,112 |
| `mixed --duration 40s` | 28 | 1,270 | 154 | 407 |

Acknowledged writes include the replayed ones, which include jobs that a second worker ran. With its final read, the
`failover` history has 13 million calls, and the whole run takes 13 minutes.

## Simulation

Seeds 1 to 200,000 had no violation at commit `ec5a578`. They took three minutes on 32 machines with 8 cores each.
[The journal](bugs-found-by-simulation.md) lists the bugs that the simulation has found, and one that it missed.

| In 200,000 seeds | Count |
|---|---|
| Calls | 91,692,486 |
| Acknowledged writes | 14,695,848 |
| Replayed results | 1,330,713 |
| Uncertain outcomes | 1,500,186 |
| Of those, attributed to a deposed leader's log position (R10) | 2 |
| Process faults | 2,771,429 |
| Store requests with a fault | 32,975,439 |
| Overload refusals | 5,547,059 |
| Takeovers | 1,059,691 |
| Seals of several keys | 173,538 |
| Checkpoints | 16,168,070 |
| Index runs merged or trimmed, at least | 24,524,590 |
| Log objects deleted | 65,765,540 |
| Index files deleted | 45,499,096 |
| Uploads written | 12,125,274 |
| Uploads deleted | 6,228,233 |
| Responses for an id below the ledger horizon | 1,774,400 |
