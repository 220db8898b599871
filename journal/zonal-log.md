# A log on a quorum of zonal stores

## Problem

A commit waits for one log write. The `s3` profile's median write takes 40 ms, and [hedging](write-policy.md) cannot bring p99 much
below 60 ms. A single-zone store answers in 6 ms, but alone it would lose commits with its zone.

## Design

Rules S8 to S10 in [guarantees](../docs/guarantees.md): two of three zones confirm a slot, and two seals end a stream. Any two pairs
share a zone, so a confirmed slot cannot be the end. A zone that returns empty would break that argument, hence the markers.
The alternatives below were rejected by reasoning, and none was built.

| Choice | Rejected | Reason |
|---|---|---|
| One marker for each stream and zone | One for each zone | Nodes would have to agree on it, and on when an emptied zone may get another. Now a new stream is the whole recovery |
| Read the marker after every reply | Only when the third write is late | The read costs 3% of the write, and a timer would add its delay to exactly the slow commits |
| A prefix of the stream id marks a zonal stream | Zones in the stream record | A takeover reads the record and the slots in parallel. Reading the record first would add a round trip for clusters without zones |
| The list of zones is a key under `log/` | Listing the stream records | The collector finds zonal streams with the listing that it already makes |
| The main store in place of a zone that is down ([below](#the-main-store-as-a-zone)) | A stream on two zones | That stream would stop when either of them fails |
| A reader seals an undecided slot, after 315 ms of probes | Copying it to a second zone first | Sealing is needed anyway, and a live writer completes the slot itself |
| Reads of "latest" check the stream record (S6) | Two empty zonal keys | No new rule, but these reads keep the main store's latency. This is worth revisiting |

## What failed

- On one store, a sealer takes each segment that it meets as durable. On zones another candidate can publish a lower end, so the zonal
  sealer has its own walk, which neither caches segments nor advances the durable slot.
- The simulation found a stall in 2 of 3,000 seeds. One zone was dead and the marker read of a second had exhausted its retries, so the
  vote waited for the dead zone's endless retries. A vote now fails 2 s after its first failed zone, and the writer opens a new stream.
- The first marker keys had a class that the benchmark does not bill. They moved under `streams/`.

## Successive losses

Release 0.2.0 let three copies confirm a slot without marker reads. The argument was that at most one zone is lost, so one of the
two seals at a stream's end survives and refuses the third copy. But nothing rewrites a lost seal. After two zones have returned empty, even a year
apart, a paused writer of that stream finds three free keys, and acknowledges a commit behind the published end.

S8 now has no exception. A zone whose marker is found after its reply has lost nothing since the stream opened, so two such replies
intersect every pair of seals, however many zones were lost. A commit now always waits for the second fastest write and read, where
the slowest write used to suffice if it came first.

| Rejected | Reason |
|---|---|
| Three copies suffice within a few seconds of a marker read | Safety would depend on a clock, and the writer can pause between the check and the write |
| Read the marker while the write is in flight | The zone can be emptied between the read and the write |
| Rewrite the seals of every ended stream in a zone that returns | It races with the paused writer, and the work grows with the cluster's age |

### Leaving a lost zone

In 0.2.0 only a write noticed a loss. An idle stream stayed on a lost zone until a second one failed, and could then never be sealed,
although it held no data. S11 closes three ways to that state:

| Stream | Mechanism |
|---|---|
| Of a running writer | It reads its markers every second. Silence for 5 s counts as a loss, because a destroyed zone never says so |
| Of a process that resumes and becomes a candidate | The takeover waits for two markers. A check by age would not notice a suspended virtual machine |
| Of a paused or dead process that leads nothing | Any node that has seen the failure seals it. Otherwise its segments could never be deleted, which blocks erasure |

The first definition of recovery was "no root names a stream with a failed zone". A candidate's delayed root swap can name such a
stream afterwards, and a slow reader can still walk it, so recovery now waits until the trim position is at the end.

A zone can also serve reads and fail writes, as after a change of its policy. The marker check passed, and each write was abandoned once two other zones had confirmed it,
so segments silently had two copies. A write that stays unconfirmed now starts a probe write, which has the same 5 s. A probe each second would also cover idle nodes, at 9 USD a month for each.

### What the models found

`zonal-recovery.pml` failed on the first implementation of S11, which 600 simulation seeds had passed. A candidate with a degraded stream
sealed an idle leader and paused before its root swap. The leader, whose own stream was newer than the loss, reported full redundancy. After a second loss
the swap named a stream that could not be sealed. Idle writers therefore also look for their stream's end, and take over again, which makes that swap fail.
For a similar reason a new leader now checks all streams, and not only the one that it replaced: every witness of a loss may have stopped.

`zonal-stream.pml` has no violation in 6.7 million states with one segment and two walkers, and in 24.5 million with two segments and one walker.
`zonal-recovery.pml` has none in 24 million. The S8 of 0.2.0 is the mutation `THREE_COPIES_NEED_NO_MARKER`, and the rule mutation "Three copies need no marker".
Neither model covers liveness, several shards, or a node that falls back to the main store.

Each mutation of the earlier model with a single loss has a rule mutation, under S4, S6, R6 and S8 to S10. Three of them concerned a check
of "latest" by empty keys, which was never built, and share one. Two others, a reader that waits and one that only repairs, are both "A reader never seals".

The simulation first missed the old S8 in 200 zonal seeds. Its workers read before they commit, and that read showed the resumed leader its
stream's end. The phase now sends mutations directly, and 2 of the first 100 zonal seeds lose a commit under the old rule.

## The main store as a zone

A stream on the main store alone has a p99 of 70 ms. Its keys under `zone/` now act as the third zone, with a marker like any other, so S8 to S10 are unchanged
and the copies of S9 keep their own keys. The two working zones confirm a slot, and the main store does if one of them is slow or fails too.

Changing the stream was a takeover of all shards after a seal. Now the next stream is opened first, and the old one keeps writing while each epoch is released in it, 10 ms apart.
That needs no new rule: a release ends an epoch (S3), and recovery still waits for the old stream's deletion (S11). A candidate whose own check of the markers fails still stops the writer at once.
At 6,000 commits/s on a busy machine, one run each, the slowest commit fell from 889 to 318 ms, and no attempt was uncertain any more.

On eight 4-core machines, with one zone cut off for 20 s and later destroyed, no commit failed or was uncertain. Each row is one run.

| Commits/s | Calm p50 | Slowest at the cut | At the return | At the destruction |
|---|---|---|---|---|
| 30,000, which nearly saturated the zones' network | 54 ms | 1.9 s | 9.1 s | 1.5 s |
| 10,000 | 25 ms | 0.75 s | 2.0 s | 0.8 s |

In the second, p50 was 80 to 160 ms for half a minute after each change, and a node read 2 GB. No takeover had sealed the old streams any more, so every node that wanted to delete one
sealed it from its trim position, through thousands of slots. A retired writer now publishes its own end. In virtual time with 2,000 slots, that cut one node's requests to one zone from 9,750 to 88.

## Latency

A Monte Carlo model of the `express` profile, with two zones 1 ms away, gives the roofline of `fleet` on three nodes. The engine in virtual time, without that distance, has 12.8 and 16.3 ms at 2,000 commits/s.

| Model | p50 ms | p99 ms |
|---|---|---|
| A segment every 5 ms | 15.2 | 19.0 |
| Every 2.2 ms | 13.2 | 15.9 |
| The same without marker reads | 8.3 | 10.8 |

In both the model and the engine, any later read of the marker verifies a reply, which hides a slow read for free. Segments follow each other in less than 5 ms only if they have 22 decisions,
which bounds their price at 0.15 USD per million commits.

`fleet --log-zones 3` on an idle 32-core machine, with windows of 15 s. The runs did not alternate, and the later builds also have other changes to the commit path.

| Build | p50 ms | p99 ms | USD per million | Simulators' overhead, p99 ms |
|---|---|---|---|---|
| Before, one run | 20.1 | 38.8 | 0.14 | 20 |
| Shared marker reads, 5 ms, one run | 20.6 | 33.6 | 0.14 | 4 |
| 2.2 ms, three runs | 18.0, 17.7, 18.1 | 32.0, 33.1, 33.8 | 0.18 | 5, 10, 10 |

The target of 20 ms is missed. The median is 5 ms above the roofline, about as on a single `express` store. The p99 is 17 ms above it, also at 2,000 commits/s, and that is not explained.
The known parts are the simulators' overhead, which a commit meets twice, 2 ms of generator lateness, and young collections of about 14 ms in 0.6% of each node's time.

Not built: a write that proves the marker itself would save 5 ms. It could swap a placeholder that was verified earlier, but that doubles the writes, and is unsafe on a store
that applies a swap to an absent key, as MinIO does.

### Where the time goes

Timers in one node of `fleet --log-zones 3`, for the last 5 s of single runs. Each cell has p50 and p99 in ms.

| Stage | The profile's p50, about | G1, 20,000 commits/s, shared machine | ZGC in all processes, 40,000 commits/s |
|---|---|---|---|
| Between segments | | 3.5, 4.7 | 3.0, 6.6 |
| Write to the nearest zone | 6.2 | 7.5, 11.7 | 8.3, 14.1 |
| Write to another zone | 7.2 | 8.5, 12.6 | 9.5, 14.5 |
| Marker read | 4.7 | 5.7, 8.7 | 6.2, 10.6 |
| From the cut to the quorum | 12 | 14.2, 19.0 | 15.7, 20.6 |
| From the cut until all earlier slots are confirmed too | | 14.2, 19.1 | 15.7, 21.5 |
| The whole commit, in the 10 s window | 13.2 | 17.6, 31.8 | 19.8, 28.5 |

Each of a commit's two requests takes 1 to 2 ms longer than the profile. The simulator measures 0.3 ms of that. The rest is probably the wake-ups of threads in the node
and the simulator. Encoding takes 0.1 ms, and the order of slots costs almost nothing.

At 40,000 commits/s, ZGC gave a p99 of 28.5 ms on 10.8 node cores, and G1 in an earlier run 34.0 ms on 10.3. So collection pauses seem to be about 5 ms of the p99.
G1 stays, because ZGC [does not sustain `peak`](jvm-options.md#collector). Even without pauses the quorum alone has a p99 of 20 ms, so the target needs a commit
with one store request in place of two.

### Why the p99 is twice the roofline

A later build ran `fleet --log-zones 3` on an idle 32-core machine, with collection logs and timers. Each figure is one run of 15 s, and half of the runs verified only one database.
The times inside a node are those of a segment's first commit. "Own thread" puts the stream's writer on the thread of the stream readers, instead of the shards' pool.

| Nodes | Young pauses | p50 in a node, ms | p99 in each node, ms | The workers' p99, and p99.9 |
|---|---|---|---|---|
| **Defaults** | 16 ms, every 1.9 s | 18.4 to 18.8 | 27 to 31 | 35, 48; 50, 63 |
| Own thread | 15.5 ms, every 1.7 s | 17.4 | 29, 31, 72 | 36; 130 |
| Own thread, young generation of 55%, 8 collector threads | 22 ms, every 3.3 s | 17.5 | 31, 72, 97 | 58; 186 |
| Own thread, young generation of 10%, tenuring threshold 0 | 10.5 ms, every 0.7 s | 17.5 | 28 to 66 | 68, 71; 191, 189 |
| Own thread, ZGC on JDK 25 | None | 17.6 | 26, 26, 59 | 91; 270 |

With the defaults, the wait for the cut has a median of 2.8 ms and the quorum one of 15.5, where the profile allows about 12. The order of slots adds 0.1 ms, and the p90 is 21 ms. So the p99 is made of stalls:

- **Young collections stop a node for 0.9% of the time,** and delay about 2% of its commits. A pause mostly copies what the log retains until the next checkpoint, 1.8 KB a commit.
  A larger young generation lengthens the pauses. I expected a small one with immediate promotion to give 5 ms, but its pauses had 10, and took 1.4% of the time.
- **The workers' own pauses** have 3 to 9 ms, and the simulators' overhead had a p99 of 4 to 33 ms.

The writer's own thread gains 1 ms at the median, but every run with it had a p99.9 of at least 130 ms. I first blamed the host for those stalls, until the runs without it had none.
The likely cause is the long tasks of the readers and the collector on that thread. None of these changes was kept.

Even without pauses a node needs 26 ms, so the target of 22 ms is missed. What remains to try is a thread that the writer shares with nothing, and a log tail outside the heap.
The slice with zones had a p99 of 35.8 ms in one run with the defaults, for 1.31 USD per million commits.
