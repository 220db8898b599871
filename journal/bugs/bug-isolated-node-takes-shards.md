# A node with refused connections took the shards of the majority

Found by an independent test that records histories.

## Symptom

One node behind a rejecting firewall took 166 to 204 of 256 shards, and kept them. Conversely, the shards of a standby that was killed during its takeover had no leader for 8 s.

## Cause

A refused connection counted as proof of an exit. Where a majority was required, it had to answer within the probe round, which a refusal ends in a millisecond.

## Fix

The first connection failure now pings all targets, and their answers count from then on. A refusal needs half of the members, or a majority less one late member. Without that, the node waits until none of the suspected nodes' records has changed for about one interval.

The first version failed `StandbyTest.newStandbyIsReadyForSecondFailure` with 4 s, because the survivor of two successive kills was a minority. A member whose exit a majority has confirmed now counts for no side.

Other random node ids then exposed an older fault in `PartitionTest`. A candidate holds its probes of a leader for 200 ms, so their answers kept missing a round of 300 ms, and a majority of six in ten went unnoticed. A round that asks witnesses now also pings those leaders.

`slowWitnessDoesNotDelayTakeoverFromKilledLeader` runs for 100 ms again. It passed with that limit before this change too.

## Test

`FailureDetectionTest`. All eight cases of refused connections and of a killed standby failed before.

The case of one refusing and one silent peer was [fixed later](bug-mixed-partition.md).

## Cost

If most nodes are killed at once, the others take over after about 4 s instead of at once, in virtual time.

`bench disturbance` is worse than on 0.3.0. These runs had three nodes with two CPUs each and 500 commits a second, on a busy machine. No call failed in any.

| Build | Crash: p99, ms | Slowest commit, ms | Recovery, s | Slow store: recovery, s |
|---|---|---|---|---|
| 0.3.0 | 111, 92 | 468, 438 | 0.5, 0.5 | 2, 2 |
| With the fixes of this release, also those of the log | 317, 325, 331 | 693, 784, 685 | 18, 1, 0.5 | 4.5, 4.5, 4.5 |
| The same, without the majority rule and the planner's new threshold | 140 | 648 | 17.5 | 2.5 |

The last row is one run. It suggests that the slowest commit and the late recovery have another cause, and that these two changes may explain the rest. [Later runs](bug-slower-recovery-from-crash.md) traced both.
