# The full load on real machines

Each run answers a question that one 32-core machine cannot: there, 18,000 commits/s of 64 KiB fill the processors, and loopback has no link.

## Questions

1. **A slice.** What does one small machine carry as a host, a leader and a simulator, and what limits it? The answer sizes the full run. 24 hosts and 4 simulators get 8% of the load, so each has its full-size share.
2. **The full load.** Do 300 hosts carry 40,000 commits/s of 64 KiB on 12,000 shared databases with default options, and where does the time go?
3. **The full load again,** after each set of fixes. Does it hold for five minutes, and with a leader preempted every 10 s? The ramp from few leaders to a hundred, 2,400 clients on every leader and dozens of store servers occur only at this size.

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
