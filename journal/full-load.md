# The full load on real machines

Each run answers a question that one 32-core machine cannot: there, 18,000 commits/s of 64 KiB fill the processors, and loopback has no link.

Release 0.3.0 had tried the load once, on 44 machines after a ramp of 10 s. It acknowledged 24,800 commits a second, while 326,000 failed and 9,200 were uncertain.

## Questions

1. **A slice.** What does one small machine carry as a host, a leader and a simulator, and what limits it? The answer sizes the full run. 24 hosts and 4 simulators get 8% of the load, so each has its full-size share.
2. **The full load.** Do 300 hosts carry 40,000 commits/s of 64 KiB on 12,000 shared databases with default options, and where does the time go?
3. **The full load again,** after each set of fixes. Does it hold for five minutes, and with a leader preempted every 10 s? The ramp from few leaders to a hundred, 2,400 clients on every leader and dozens of store servers occur only at this size.
4. **Three runs of the release.** Do both targets hold in each of three fully verified runs? What do a tenth of the nodes that freeze and die at once, and a partition of a tenth of the hosts, cost the others? One run each had answered only the first part, and a smaller cluster has neither the fan-in nor the gossip of 300 hosts.
5. **One slow server.** Does release 0.5.0 still collapse when one store server is slow, and does it recover?

## The machines

They are virtual machines with unequal processors, whose hosts withhold CPU time unevenly: 4 to 5% at the median, and up to 67% on single machines. The network is a tunnel that uses the machines' own cores, and whose first packet to a peer can be late by seconds
in a cluster of more than 256 machines. A commit therefore costs a leader about 1.3 ms in its node, twice the figure on loopback, and as much again in the kernel and the tunnel. Every row below is a single run.

## Slices

`bench machine` on 24 hosts and 4 simulators with 24 shards, a warm-up of 60 s (90 s in S2) and a window of 45 s (30 s in S2). "Fleet" is 3,200 commits/s on 960 databases. "Busy" is 3,100 on two databases, so 2,000 on one.

| Run | Cores of a host | Load | Clients | Build | p50, p99 ms | Failed, uncertain | What happened |
|---|---|---|---|---|---|---|---|
| S1 | 2 | Fleet | 192 | 03cb2e72 | 455, 40,796 | 0, 0 | Four leaders had no idle CPU time for a minute, beside 15 idle spares. Placement saw only links |
| S2 | 2 | Fleet, `--min-leaders 24` | 192 | The same | 111, 38,535 | 11, 0 | Evictions reduced 24 leaders to 8. The busiest shard had eight epochs in 30 s, because each successor was evicted for its backlog |
| S3 | 4 | Fleet | 192 | The same | 65, 121 | 0, 0 | 1.02 times one write |
| S4 | 4 | Fleet | 2,400 | The same | 99, 10,412 | 0, 0 | One simulator lost 44% of its CPU time, and got 10,000 connections |
| S5 | 4 | Busy | 2,400 | The same | Failures | 81,529, 6,268 | The leader carried 1,650 commits/s, was evicted, and no successor recovered. Nodes shed up to 12,000 blocks a second |
| S6 | 4 | Busy | 2,400 | With [early uploaders](upload-policy.md#uploaders-before-a-measurement) | Failures | 80,753, 9,252 | It collapsed after 7 s, before any uploader mattered. New connections made two cold leaders slow, and every client then dialed every node |
| S7 | 4 | Busy | 2,400 | Also with credits, bounded dialing and relief by spares | 120, 413 | 0, 0 | No seal. The slowest commits passed through an uploader that had lost 64% of its CPU time |

I had expected links to be the limit, as on loopback with `tc`. They never were. Each collapse was a feedback loop around CPU time that a few heavy clients do not start:
a slow leader caused new connections, probes, re-sent blocks and replays of its log, and those made other nodes slow. S7 has three sets of changes together, so it does not show what each gains alone.

## Full run 1

300 hosts and 48 simulators of 4 cores, with S7's build and default options: a warm-up of 90 s, whose first half is a ramp, and a window of 90 s. **It failed.**
I collected the reports before the workers had drained, so it has no latencies from clients and no verification. The rates are from the nodes' metrics.

| Seconds of load | Leaders | Shards with a leader | Commits/s | Shed/s |
|---|---|---|---|---|
| 20 to 30 | 60 | 256 | 17,183 | 14,427 |
| 50 to 60 | 110 | 248 | 40,884 | 19,422 |
| 80 to 90 | 133 | 253 | 39,401 | 8,943 |
| 120 to 130 | 122 | 211 | 30,441 | 7,408 |
| 170 to 180 | 104 | 172 | 18,821 | 7,047 |

Six simulators saturated at about 125 MB/s each: one had a processor a third as fast as the others, and others lost up to half of their CPU time. Three then held 24,000 connections each, and an eighth of the keys took seconds or timed out.
A managed store would not saturate like that, but Varve's response was wrong for any store with slow keys:

- Each of the 48 servers had its own threads and a limit of 2,048 connections for each node. They now share both.
- Nodes evicted leaders that "cannot write to the store", although nobody could write those keys. The successors could not write the shards' roots either, so working shards became leaderless.
- Nodes took the slow keys for saturated links, and uploaded 9,500 objects a second, each of which waits for one key.
- A leader with 280 commits/s answered 1,600 probes a second from its 2,400 clients.
- The spread from 8 leaders to 130 lost 230 epochs to seals in its first minute.

## A third of the load

100 hosts and 24 simulators of 4 cores, with 13,333 commits/s on 4,000 databases in 85 shards, and still 2,400 clients. The builds have the fixes for all five points, in [large clusters](large-clusters.md) and [client flow control](client-flow-control.md).
No commit failed or was uncertain. M1 and M2 were verified whole, without a violation. I collected M3 while three hosts were still verifying.

| Run | Machines | Placement sees withheld CPU time | Window | p50, p99 ms | One write's p99 | Leaders on hosts that lost over 30% |
|---|---|---|---|---|---|---|
| M1 | First set | No | 60 s | 72, 395 | 178 | 13 of 35 |
| M2 | Second set | Yes | 45 s | 68, 159 | 131 | 2 of 33 |
| M3 | Second set | No | 45 s | 80, 387 | 1,175 | 6 of 39 |

M1 lost no epoch to a seal, and its tail had one cause. Of the 22 leaders whose hosts got over 70% of the CPU time that they demanded, 20 had a p99 of 128 to 216 ms. Of the other 13, eight had 451 to 1,802 ms.
The bursts are too short for the reports on which the planner acts. But the withheld share of the demand is known on spares too, and in the warm-up it predicted that of the window with a correlation of 0.53.

So each node now announces one of three classes of that share (`StealMeter`). Spares join in that order, uploaders and standbys avoid the worst class, and a leader in it hands over if the next spare is in the best.
That is a ranking within the existing relief by spares, and no new control loop. Scaling a node's capacity by the share was not tried: a starved host is slow at any load.

M3 was meant as the control for M2, but one simulator stalled during it, as its reference writes show. **The gain of this change alone is therefore not established** by an alternating comparison.
M2 and M3 show only that it moves the leaders to the better hosts. In M3, one leader's commits took up to 26 s until it was evicted.

## Full runs 2 and 3

Commit 755c8aa5 with default options, on 300 hosts and 72 simulators of 4 cores. The simulators got the 72 machines that were fastest in a test of 9 s, because a managed store has no starved server. The hosts were the rest, including the slowest, at half the median speed.

| | Run 2: calm | Run 3: a random leader is killed every 10 s, and restarts |
|---|---|---|
| Warm-up, window | 90 s, 300 s | 50 s, 60 s |
| Commits in the window | 11,934,333, and 59,998 intended conflicts | 2,389,468, and 12,557 |
| Failed, uncertain, failed reads | 0, 0, 0 | 0, 0, 0 |
| p50, p99, p99.9, maximum, in ms | 66, **160**, 583, 6,271 | 67, **182**, 1,825, 7,455 |
| One write from the same hosts: p50, p99 | 46, 133 | 47, 128 |
| Verification | No violation in 12,974,930 of 14,692,923 commits | No violation in all 3,901,313 |
| USD per million commits | 1.69 | 1.75 |

Run 2 is verified only to 88%, and its verdict is therefore `failed`. I started another run on its machines while the four hosts with the most work were still verifying, which ended them.
A partition of 30 hosts was meant for the last seconds of run 3, but those show no effect of it, so it probably began after the load.
In the first 20 s of run 3, whose ramp took 25 s, the p99 was 2.9 to 4.3 s.

### Where the time goes

This is run 2. The load is open-loop, so the job cannot end before its window does. The limit that matters is that of one commit.

| Quantity | Measured | Limit | How the limit was counted | Ratio |
|---|---|---|---|---|
| The window's commits are all answered, and recorded | 303.1 s | 300.05 s | The window, and one commit | 1.01 |
| Typical commit | 65.6 ms | 48.5 ms | The median write of 64 KiB from the same hosts, and the least round trip of 2 ms | 1.35 |
| p99 | 160 ms | 135 ms | The same with that write's p99. Copies could beat it, but cost too much at this size | 1.18 |
| Node CPU time for a commit, on all 300 nodes | 1,687 µs | 70 µs | One receive, 2.24 sends and one CRC of the bytes, on loopback | **24** |
| Bytes into the store | 5.6 GB/s | 2.6 GB/s | Each block once | 2.2 |

| Phase | Starts at s | Half of the machines had finished | 90% | The last | Long tail, s | Why the last were last |
|---|---|---|---|---|---|---|
| Start | 0 | 7.2 | 7.3 | 9.2 | 1.9 | Simulators that lost 11 to 16% of their CPU time |
| Join | 9.6 | 32.9 | 33.1 | 33.7 | 0.7 | Waiting for others: a host must know all 300 nodes and a leader of each shard |
| Create the databases, start the workers | 32.8 | 42.7 | 44.4 | 54.3 | 10.0 | Slower machines: 91 to 96% busy, or 37% withheld |
| Warm-up | 54.6 | 145.0 | 145.1 | 145.1 | 0.1 | By the clock |
| Window | 144.8 | 445.0 | 445.1 | 445.1 | 0.1 | By the clock |
| Drain | 444.8 | 447.2 | 447.4 | 447.9 | 0.5 | 37 to 52% withheld |
| Exchange of records | 448.4 | 450.3 | 450.4 | 453.4 | 3.0 | 37 to 42% withheld |
| Verification, on 296 hosts | 453.5 | 483.9 | 508.0 | After 547.5 | Over 39 | More work: 104,000 to 208,000 commits, against a mean of 49,000 |

| Share of a machine's CPU time in the window: median (90th percentile) | 93 leaders | 207 spares | 72 simulators |
|---|---|---|---|
| Computing: the node or the simulator | 12% (14%) | 2% (6%) | 9% (10%) |
| Computing: the worker and the reference writes | 4% (4%) | 4% (5%) | |
| Outside those processes, mostly the kernel's network and the tunnel | 19% (21%) | 7% (10%) | 18% (19%) |
| Waiting for the disk | 0% | 0% | 0% |
| Withheld by the hypervisor | 2% (6%) | 2% (5%) | 2% (5%) |
| Idle, which is waiting for requests and the store | 62% (66%) | 85% (88%) | 71% (72%) |
| MB/s received; sent | 27; 68 | 0.4; 9 | 78; 1 |

| Stage of one commit, ms | Typical | Mean of the slowest 1% |
|---|---|---|
| The generator and the client's queue | 1.1 | 15.0 |
| Earlier attempts | 0 | 25.2 |
| Network and RPC, both ways | 3.9 | 26.7 |
| Admission and the shard's queue | 0.2 | 43.1 |
| Upload by another node | 0.2 | **95.4** |
| Decision | 0.1 | 0.7 |
| Waiting for the segment to close | 7.3 | 8.4 |
| The log's store write | **50.3** | **78.0** |
| Waiting for earlier segments | 2.3 | 14.5 |
| Release and completion | 0.2 | 5.2 |
| Total | 65.7 | 312.1 |

The machines mostly wait, and a commit waits mostly for the store. The median leader has a p99 of 118 ms, which is below one write's. The cluster's 160 ms have three causes:

1. **The busiest databases take two writes in turn,** an upload and then the log. 14% of the commits were forwarded, mostly for that reason. The busiest database has a p50 of 103 ms and a p99 of 413 ms.
2. **Handovers.** The window had 97. The three slowest leaders (p99 0.7 to 1.3 s) were on calm hosts and led for only part of it. They are probably spares that took over with cold code and 2,400 new connections.
3. **Withheld CPU time.** Most of the next slowest (0.5 to 0.6 s) lost 5 to 14% of all their CPU time, until they handed over.

### What stands in the way

- **Latency** is within twice the limit. The next gains are an upload that overlaps its log write, which needs a commit that can be void, and a spare that is connected and warm before its first shard.
- **Node CPU time is 24 times the bytes' need.** The [profile is flat](real-size-cpu.md): on leaders, 364 µs in RPC, 273 in the shards' loops and 243 in the S3 client. The 207 spares use another third of the total, for uploads, gossip and compilation.
  A leader has only 430 commits/s, so nearly every commit pays for its own wake-ups.
- **The bill is 1.69 USD per million commits,** against 1.00 on three large nodes. 89 leaders write 8,600 segments a second of 330 KB each (1.08 USD), uploads cost 0.27, and the streams' records 0.14.
  Fewer, larger leaders need faster links than these machines have, and the links' assumed rate grows only every ten minutes.

## Full runs 4 to 6

These are commit 7e6ffb32 on one set of 372 machines, whose hypervisors withheld much more CPU time than in runs 2 and 3. Each run has consecutive windows. All three were verified whole, without a violation.

| | Run 4 | Run 5 | Run 6, with the fix below |
|---|---|---|---|
| Simulators | The fastest in a test of 8 s | Those that had lost the least CPU time in run 4 | As in run 5 |
| CPU time withheld in the first window: median machine; worst simulator | 10%; 54% | 5%; 36% | 2%; 32% |
| First window, without injected faults | 300 s | 300 s | 60 s |
| Its p50, p99 ms | 326, failures | 68, 523 | 67, **169** |
| Its p99 of one write, ms | 5,665 | 175 | 126 |
| Its failed, uncertain commits, of 12 million or 2.4 | 1,723,522, 1,225,281 | 1,312, 1,076 | 0, 0 |
| 60 s with a leader killed every 10 s: p99; failed, uncertain | 711,199, 491,565 | 68,378, 81,271 | **177** ms; 0, 0 |
| 15 s in which 30 nodes are paused and then killed: failed, uncertain | 151,274, 124,713 | 34,646, 44,922 | Not run |
| Commits verified | 17,392,116 | 17,399,094 | 9,999,659 |

**Runs 4 and 5 collapsed, and did not recover.** In run 4, three simulators lost 55 to 70% of their CPU time from second 10, and hundreds of handovers followed from second 40.
Run 5 had a p99 of 146 to 190 ms in 18 of its first 26 intervals of 10 s, and 0.2 to 4.7 s in the others. From second 260 it had the same handovers. One simulator lost 20 to 50% then, which is the probable trigger.
The later windows of both runs began during the collapse, so they say nothing about their own faults. **The loss of a tenth of the nodes therefore has no valid measurement at this size.**

The collapses were reproduced in virtual time, and [one condition](large-clusters.md#a-saturated-partition-caused-a-collapse) stops those handovers. The remaining machine time allowed one shorter run with it.
Its last window had two faults from outside:

| Seconds | Fault | p99 of each 10 s | Takeovers | Failed or uncertain |
|---|---|---|---|---|
| 124 to 172 | Two simulators are limited to 450 Mbit/s, of the 630 that they need | 174 to 198 ms | 13, and none after second 140 | 0 |
| 188 to 198, give or take 4 | 30 hosts are cut off from all others, and from the store | 13 to 14 s | 49 | 0, also on those hosts |

The commits of the 30 hosts had to wait. But the others also had a p99 of 1.8 s in that window, and their slowest took 37 s, which was not traced.
**Run 6 is no controlled comparison.** The machines were calmer, a narrow link is not a starved processor, and no run had that fault without the fix.
Nor is a regression since run 2 excluded: the builds differ in [failover](failover-tail.md), and run 2 met no saturated simulator.

### Where the time goes in run 6

This is its first window. The limits are counted as for run 2.

| Quantity | Measured | Limit | Ratio |
|---|---|---|---|
| Typical commit | 66.9 ms | 49.2 ms | 1.36 |
| p99 | 169 ms | 128 ms | 1.32 |
| Node CPU time for a commit, on all 300 nodes | 1,996 µs | 70 µs | **29** |
| Bytes into the store | 5.6 GB/s | 2.6 GB/s | 2.2 |

| Phase | Starts at s | Half of the machines had finished | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Start | 0 | 4.0 | 5.1 | 7.7 | 20 to 56% withheld |
| Join | 8.1 | 37.3 | 37.4 | 37.8 | Waiting for all 300 nodes |
| Create the databases, start the workers | 36.9 | 45.6 | 47.2 | 55.0 | 83 to 94% busy, or 40% withheld |
| Warm-up and three windows | 55.3 | 320.7 | 320.8 | 321.5 | By the clock |
| Drain | 320.5 | 330.8 | 331.0 | 331.6 | Commits that the partition had delayed |
| Exchange of records | 332.2 | 333.8 | 334.1 | 337.2 | 37 to 50% withheld |
| Verification | 337.4 | 341.7 | 344.0 | 351.2 | 50% withheld, or the busiest database |

| Share of a machine's CPU time: median (90th percentile) | 88 leaders | 212 spares | 72 simulators |
|---|---|---|---|
| The node or the simulator | 13% (19%) | 2% (8%) | 9% (13%) |
| The worker | 5% (7%) | 5% (7%) | |
| The kernel's network and the tunnel | 17% (20%) | 7% (10%) | 16% (18%) |
| Withheld | 3% (9%) | 2% (20%) | 2% (10%) |
| Idle | 62% (67%) | 81% (88%) | 72% (77%) |

| Stage of one commit, ms | Typical | Mean of the slowest 1% |
|---|---|---|
| The generator, the client's queue and earlier attempts | 1.3 | 28.9 |
| Network and RPC, both ways | 4.2 | 38.2 |
| Admission, the shard's queue and the decision | 0.5 | 43.4 |
| Upload by another node | 0.4 | 52.1 |
| Waiting for the segment to close | 7.2 | 8.1 |
| The log's store write | **50.7** | **83.3** |
| Earlier segments, release and completion | 2.7 | 17.5 |
| Total | 67.0 | 271.5 |

The obstacles of run 2 remain. The first one is now stability, though: a hundred leaders depend on single keys for their roots, packs and uploads, and several mechanisms can mistake a slow part of the store for a faulty node.

## One slow server

These runs of release 0.5.0 had 60 hosts and 15 servers. That is a fifth of the full load, with each machine's full share and all 2,400 clients. The machines have 4 cores, and their hypervisors withheld about 14% of the CPU time. One run takes about 40 core-hours.

```sh
bin/varve bench machine --machines machines.txt --index INDEX --link-mbit 1600 --dir run --node-argument=--insecure \
    --rate 8000 --databases 2400 --shards 51 --clients-per-worker 40 --warmup 60s --duration 20s --fault-window 270s
```

Each fault lasted 80 s on one simulator, which normally receives 70 MB/s. Each row is one run, and all were verified without a violation.

| Run | Fault | Failed, uncertain commits; failed reads | p99 | Afterwards |
|---|---|---|---|---|
| 1 | 70% of its CPU time is taken | None | 189 ms; 149 without a fault | |
| 2 | 80% is taken, and its link is limited to 150 Mbit/s | **131,448, 69,966; 2,619** | Failures | It received 125 to 300 MB/s, and the cluster **had not recovered after 170 s** |
| 3 | Only that limit | 481, 291; 0 | **33 s** | It received 430 MB/s for 35 s, and the cluster recovered after about 45 s |

Run 2 had its fault in seconds 30 to 116. That machine also lost 20 to 60% of its CPU time to its hypervisor after the fault, and six hosts were cut off for 10 s, 110 s after it.
In run 1, a tenth of the nodes were also paused and killed: no commit failed, and the slowest took 3.2 s.

- In run 2's fault window, the slow server received 126 MB/s, and only 49 MB/s were complete writes. In run 3 it completed 47% more pack bytes than its peers.
- Run 2's commits failed by the thousand from second 80. The first eviction came in second 136.
- In second 126, two nodes measured their links at 2 and 3 MB/s. Evacuations began within a second, and the leaders grew from 22 to 45 within six.
- Seconds 30 to 290 had 17 evictions and 77 failed takeovers. For 66 of those, the root and the revision record were on healthy servers. Shard 21 had no leader for 112 s after its seal.

So the extra bytes sustain the failure, and evictions only worsen it. Release 0.6.0 [no longer sends them](store-attempts.md). These runs have not been repeated with it.

## Other runs on one machine

These are single runs of 5cb62e0a on 32 cores, with `fleet --block-size 65536 --precompressed --store-discards-bodies --warmup 20s --duration 60s`.

| Options | p99 ms | One write | Failed | CPU seconds withheld |
|---|---|---|---|---|
| `--rate 8000`, segments of 1.5 MiB | 138 | 107 | 0 | 3 |
| `--nodes 1 --rate 12000` | 162 | 111 | 0 | 90 |
| `--rate 18000` | Failures | 5,558 | 58,647, and 576 reads | 192 |

The last saturated the machine or the simulator, and was not repeated. An earlier, shorter run at that rate had a p99 of 161 ms. Segments of 2 MiB had 157 ms and 0.48 USD in a window of 20 s.

## The cost on one machine

These changes left the slice on 32 cores as it was. Three alternating runs of 60 s gave a p99 of 108 to 109 ms on 03cb2e72 and 106 to 109 ms on cca0adec, with 591 to 682 and 571 to 602 µs of node CPU time.

`failover` ran three times on cca0adec alone, with windows of 30 s. Its stalls were 125 to 240 ms after SIGTERM, 492 to 1,131 after SIGKILL and 704 to 818 after SIGSTOP. An earlier set of runs, before these changes, had 103 to 193, 580 to 782 and 643 to 731.
A later [alternating comparison](failover-at-full-load.md) showed no regression in the medians.
