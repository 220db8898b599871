# Placement that sees links

## The problem

A node's capacity came from its CPU count alone. On three virtual machines with links of 200 to 250 MB/s, one node acknowledged at most 1,015 commits/s of 64 KiB, while its default share was 2,667.
With links limited by `tc tbf`, 16 nodes got 60% of what their links carry. Only 8 led, and 11,096 and 12,213 of 48,000 commits failed in two runs, with 132 and 201 takeovers. With `--min-leaders 16` none failed.

## How a node learns its link's rate

Only the chosen option was built. The others were rejected by calculation.

| Option | Assessment |
|---|---|
| The speed that the interface reports | A virtual interface reports none, or one that it does not reach |
| A burst to a peer at start-up | It measures a cold JVM and a cloud's burst allowance, and fills a leader's link during a rolling restart |
| The highest rate of recent writes, as in BBR | It is only about 1.3 times the mean, so a cluster that keeps its links half full would never find that they are faster |
| Only the rate during a saturation | The first load always overloads a few cold leaders. 40,000 commits/s would start on 15 |
| **That rate, and until then an assumption that starts at 1 Gbit/s and grows with the rate sustained for ten minutes** | Chosen. The load starts on 98 leaders. On fast links, the surplus logs cost store requests for about an hour. On links below the growing assumption, one leader saturates its link briefly, and again after six hours |

## Wrong guesses

- **A capacity for each node.** The first node to measure 9 MB/s was compared with peers that still assumed 125, and gave them 10 of its 11 shards a moment before they measured the same. All links now count as equal, and a single slow one is an overload.
- **Slow writes mean a slow link.** A node that was short of CPU time measured 1 MB/s. It now measures nothing under high pressure.
- **The planner only needed more leaders.** A donor served one target at a time, and a moved shard stayed for a minute, so a second wave of spares could get nothing from the first. A donor that is far above its capacity and the others is now exempt from both rules.
- **The load's mean was fast enough.** It needs 3 s, which is a whole ramp. It now follows a surge within a second if spares exist.

## Results in virtual time

Each figure is one seed.

| Case | Result |
|---|---|
| 130 nodes and 256 shards. The load rises for 4 s to what needs about 100 leaders | 63 lead at the end of the ramp, 83 a second later, and 99 after 5 s. The slowest commit takes 208 ms |
| 8 nodes with 10 MB/s, of which 3 lead, get 60% of all links at once | All lead after 5 s, and no stream is sealed |
| 3 such nodes get three times their capacity | No shard moves in 20 s, and no outcome is uncertain |

## Beyond the links' capacity

Three nodes with `tc tbf` links of 100 Mbit/s got twice the 249 commits/s that those carry inline. They ran on four cores of a busy machine, with a window of 20 s. Each row is one run.
The goodput can exceed 249, because a saturated node uploads each block once in place of writing it twice.

| | Commits/s | p50 | Uncertain | Failed reads | Takeovers in the window |
|---|---|---|---|---|---|
| Before | 233 | 16.7 s | 336 | 178 | 0 |
| With `LinkGate`, and room for reads in the client | 382 and 330 | 0.8 and 1.0 s | 0 | 0 | 54 and 0 |

- **The virtual cluster had hidden this,** because its link loses no packets. The nodes shed only a database with a backlog of its own, which none of 3,000 had. Up to 256 uploads then shared the link,
  some took over 10 s, and the node answered the waiting commits with a timeout. `LinkGate` bounds the bytes in progress, and sheds after a second. The runs above used 300 ms.
  With that, the sheds shrank a client's window until its commits went inline again, and 7 of 24 seeds of `OverloadTest` missed their goodput. With a second, none of 32 does.
- A field in each response that tells clients to slow down was rejected: a shed does the same for every client, including those over HTTP.
- A fixed limit of 400 ms of the measured rate would throttle a slow store to nothing, because each reduction lowers the next measurement. The limit grows with the latency of the fastest recent write.
- The 54 takeovers began with an eviction. The first node to saturate was an outlier for 800 ms, 3 ms after its measurement was ready, and that was 6 MB/s, because many writes were partly sent.
  An eviction now waits for the measurement if some writes are still fast. Relief then moved shards back and forth, and is now omitted while all links are nearly full.
- The benchmark waited only 30 s for calls whose timeout is 60 s, and counted the rest as uncertain. That may explain a part of the 1,792 uncertain commits of release 0.4.0.

## One health signal

The planner classifies a node from its delay, its thread wait, its rate of decisions and its link. The commit "Classify nodes by their delay alone" uses only the delay, and tells an overload from a fault by
whether the node has more than its share of the weight. Both use the same pure `MovePlan`. It is 57 lines shorter, and it was reverted.

| In virtual time | Delay alone | Kept |
|---|---|---|
| A node with busy CPUs loses its shards in 3 s | 5 of 8 seeds | 99 of 100 |
| A starved node beside a saturated one | Both are evicted | Only the starved one |
| Half of the nodes are starved for 5 s: moves, of at most 32 | 67 | 5 to 14 |
| Spares after a saturation: late moves, of at most 2 | 7 | 0 or 1 |
| The other four scenarios of `StabilityTest`, and a saturated cluster | Pass | Pass |

The delay shows that a node is slow, but not whether its peers would be just as slow with its load. The weight does not show that either, because the nodes' speeds differ.
Neither ran through `bench disturbance`. The first version also gave spares no shard at all: the planner's own saturated link delayed each poll, so no node looked calm.

## Spares on real processes

These runs had `tc tbf` links of 100 Mbit/s and 60% of their capacity as load. All processes shared four cores of a machine with a load average above 120, so they show no latency of the design.
**The case with 16 nodes has not run.** Each row is one run, and neither meets its limit of 1 s for the p99.

| Nodes, of which lead at first | Failed or uncertain | p50 | p99 | Slowest commit of the ramp |
|---|---|---|---|---|
| 8 and 4 | 0 | 567 ms | 19.3 s | At least 37 s |
| 6 and 3 | 0 | 137 ms | 2.3 s | At least 10 s |

The first run also evicted two healthy nodes when its load ended: the sign of a nearly stopped process matched a node whose rate fell while its link was still full. That sign now needs a high thread wait.

## A node without the store

A spare that had lost the store delayed each large commit by over 2 s, until the client re-sent it elsewhere. The client now prefers other nodes for 10 s, and the node refuses uploads once its writes have failed for 8 s.
In one run with blocks of 2 MiB, the first commit took 3.1 s and the next thirteen at most 245 ms.

## Left

- **A backlog drains slowly.** New calls get seven eighths of a client's window, and the window follows the latency. In the first run above, old commits waited 37 s while the median was below 1 s.
  The next step is to give the backlog half of the window once its oldest call has waited a few seconds.
- **A stall of the host looks like a saturation,** if the thread wait stays low. Four nodes measured 3 to 5 MB/s within 300 ms, on links of 12.5. That error adds leaders until faster writes refute it.
- The growth of the assumed rate over an hour is tested only as a function, and on no running cluster.
- With a zonal log, the meter sees only the packs, so it underestimates the link.
- `ControlCostTest` still misses two limits, and a leader with four busy loops still sheds reads.

## Runs at full size

Both cases ran side by side on 32 idle cores, with a warm-up of 60 s and a window of 30 s: once on bdd47bc8, and twice on 03cb2e72.

| Case | Build | Commits/s | Failed | Uncertain | Takeovers |
|---|---|---|---|---|---|
| Spares | bdd47bc8 | 1,202 | 6,449 | | 128 |
| | 03cb2e72 | 1,584 and 1,601 | 0 | | 20 and 31 |
| Overload, with a capacity of 995/s | bdd47bc8 | 679 | 34,368 | 3,082 | 119 |
| | 03cb2e72 | 813 and 766 | 29,192 and 30,459 | 2,524 and 2,403 | 0 |

Neither case passed on 03cb2e72. The p99 with spares was 2.6 and 1.4 s against a limit of 1 s, and the overload left outcomes uncertain, which the runs in virtual time had not shown.

## The uncertain outcomes, and the goodput

A run with `tc tbf` that logged every error traced both. It had three links of 400 Mbit/s, and all processes on four cores.

**All 4,761 uncertain commits had a key, and none had been sent.** The client had refused them at `maxPendingBytes`. An earlier run of the key may have committed, so a plain error needs a resolve (R11), and only a shed by a node got one.
The tests in virtual time had given the client enough memory. Such a call now drops its blocks and resolves its key, exactly as after a shed: no attempt of it exists, and the resolve finds or fences the earlier runs.
It cannot compare its content any more, so an earlier commit is reported as `AlreadyCommittedException`. Beyond 8,192 waiting resolves the outcome is uncertain again, because nothing else would bound their memory.

**The nodes kept their blocks inline,** with 20 MB/s in and 50 out. Uploads began only when writes took over 500 ms, and the clients' windows kept them faster. `LinkAllowance` now follows the link's measurement.

| Option | Assessment |
|---|---|
| Upload while the link is saturated | That ends the saturation, so the paths would alternate every few seconds. Not built |
| Upload whatever exceeds the measured rate, for good | A false measurement would never be refuted, because uploads halve the bytes. Not built |
| **A token bucket at three quarters of that rate, which doubles every minute** | Chosen |

These are single runs on four cores of a busy machine, with twice the load that the links carry inline. With 400 Mbit/s, those cores were the limit.

| Links | Build | Commits/s | Share of the inline capacity | Uncertain |
|---|---|---|---|---|
| 400 Mbit/s | Before | 837 | 84% | 4,026 |
| | Resolves, credits and the allowance | 777 | 78% | 0 |
| 200 Mbit/s | Before, with a shorter warm-up in which no key met the limit | 705 | 142% | 0 |
| 160 Mbit/s | After, and after the next changes | 609 and 659 | 153% and 165% | 0 |

## Starvation

- Commits with a key could not be displaced, so they filled the client's memory and waited until 52 s. A large one is now displaced and resolved after 8 s. A small one is not, because its resolve costs as much as the commit.
- A backlog that has waited 8 s gets half of the window. Strict alternation delayed a trickle of new calls, so only their excess over the backlog's permits counts.
- With six nodes and 60% load, some commits still waited 50 s beside half-idle links. Their window probably stayed at two calls, because the latency that it follows came from the traffic of other databases.
  A backlog now gets one further permit for every two such commits. A later run with six links of 100 Mbit/s, on a machine without idle CPUs, failed no commit, and had a p99 of 996 ms. Its slowest commit took 7.1 s, in the ramp.

## False saturations

On 300 hosts, a few slow servers of the store made 195 measurements of 1 to 70 MB/s, and their median cut the budget of every leader. Three conditions were added:
nine of ten large writes must be slow, the link must carry half of its recent peak, and an eighth of the leaders must have a measurement before it counts for the cluster.
A store that is slow for all keys still looks like a link. So did cold spares on a machine without idle CPUs, which measured 1 to 4 MB/s on links of 20 until faster writes refuted it.

## Full size again

Both cases ran side by side on 32 cores, once, on 15b3203e. The rate counts the acknowledged commits that were scheduled in the window.

| Case | Commits/s | p50 | p99 | Failed | Uncertain | Takeovers |
|---|---|---|---|---|---|---|
| Spares | 1,595 | 113 ms | 1,021 ms, against a limit of 1,000 | 0 | 0 | 10 |
| Overload, with an inline capacity of 995/s | 1,343 | 4.6 s | | 14,366 | 0 | 0 |

The overload passes, but uploads alone could carry about 2,100/s. The remaining tail with spares was not traced. Packs are not paced, and are the first suspect.
