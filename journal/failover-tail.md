# The slowest failovers

## Problem

The stall after SIGKILL was usually 500 to 700 ms at full load, but one run in three had 900 to 1,300 ms. `bench failover` kills a leader some seconds after another node has restarted,
so the planner is moving shards and standbys at that moment. The same sequence in virtual time has the same tail, without any CPU cost.

That experiment has 3 nodes, 256 shards and 1,500 commits/s. A node is stopped and restarted, and the busiest database's leader is killed at a random time 1 to 7 s later.

| Slowest commit, ms, on 60 seeds | Median | 90th percentile | Maximum | Seeds above 350 |
|---|---|---|---|---|
| Before | 201 | 433 | 733 | 9 |
| With the first two changes below | 196 | 261 | 308 | 0 |

At full load, three alternating runs [showed no gain](failover-at-full-load.md#a-second-trace), because CPU time decided those.

## Causes

Each change has a test that fails without it.

| Cause | Change | Test |
|---|---|---|
| A leader moves one standby every 500 ms to a new node. It announced the move first, and sent the log 100 ms later. A failure in between needed a replay from the store | It sends the log first, and announces the move at its next sample | `StandbyTest.standbyChangesOnlyToANodeThatHasTheLog` |
| The leader died in a handover, after the target's claim. Only the target can start that epoch (S19), but it waited for the standby to find the claim, and then walked the log | A claimant takes over as soon as the leader has failed | `StandbyTest.handoverTargetStartsItsClaimedEpochsAsSoonAsTheLeaderHasExited`: 376 ms before, now below 250 |
| Commits with blocks stayed with a paused leader until the takeover had ended. The whole backlog was then sent at once | A node names itself in its answers to probes from the start of its takeover | `StandbyTest.backlogOfPausedLeaderArrivesDuringTheTakeover` |
| After a handover to a spare, each client's next commit waited for a new connection, and its probe fetched the whole shard map from the spare | The former leader forwards until a small probe is answered | The client's `FailoverTest.staysWithTheForwardingLeaderUntilItsUnknownSuccessorAnswers`. Its gain on many hosts was not measured alone |

A lost connection was also reopened only after 20 ms, and the verdict on a killed node needs that refusal. The first attempt is now immediate.

## After false suspicions

Each leader that refuted a suspicion doubled all timeouts, up to 9 s. A small cluster evicts a paused leader after a second anyway, but one with spares as standbys does not.

| Option | Assessment |
|---|---|
| Forget the refutations when other nodes answer promptly | The backlog of a takeover congests only the successor's link, so the others always answer promptly |
| Read the leader's stream to see whether it grows | It tells a pause from congestion, but is one more loop with store requests |
| **The standby adds at most four timeouts, and counts the leader's updates as a sign of life for as long** | Chosen. A congested link delays the updates, and a pause ends them. Other nodes get no updates, and keep the long timeouts |

In `RefutationTest`, the slowest commit after a pause fell from 9,532 ms to below 2,000. A leader whose probes are 5 s late still keeps its shards.

## A pack that hangs

No checkpoint can pass a pack that is not stored, and a pack has one key. Later packs are still written, so only the memory table and the hanging packs accumulate. The leader refuses commits when those reach 128 MiB, or the node's free memory.
With the default memory, no commit was refused in 40 s of virtual time: not for one pack, nor for a sixth of the packs at 100 commits/s of 64 KiB a shard, nor for a 24th of all keys at 700/s.
With a pool of 16 MiB, commits waited for the whole hang. `SlowKeyTest.hangingPackRefusesNoCommit` has that case as an expected failure. The refusals among 100 nodes were not reproduced with their memory, so they may have another cause.

A second key would have to be known to readers, successors, backups and the sweep of late writes. And the root and the index files of a checkpoint have one key too. It was not built.

## A lossy link

TCP turns a lost packet into a delay of 200 ms or more. With that model, among five nodes and on two seeds each:

| Packets lost | The leader | Slowest commit, ms |
|---|---|---|
| 2% and 5% | Keeps its shards | 245 to 520 |
| 10% | Is evicted after 3 s on one seed. On the other it keeps its shards, and a healthy node is evicted after 5 s | 442 to 450 |
| 30% and 50% | Is evicted within 3 s | 716 to 1,986 |

The wrong eviction is probably the lossy node's own verdict, as the planner or its judge. It costs one failover, and is left.

## Two weaknesses that new random sequences showed

- A node that was starved while it received a shard counted as busy with takeovers for 3 s, which deferred its eviction. A handover's takeover now excuses only 100 ms.
- On narrow links, the shards' minimum weights alone exceeded the leaders' capacity, so shards were balanced by count. Their sum is now at most that capacity.
  Of 12 seeds each of `NarrowLinkTest.sparesLeadWithinSecondsOfASaturation` and `UnevenHostsTest.sparesRelieveTheSlowLeaders`, 3 failed before, and none does now. With half of the capacity, 2 failed.
