# Where a failover's time goes at full load

## Problem

At 40,000 commits/s, real processes had stalled about 400 ms longer after SIGKILL than the same code in virtual time. The guesses were: freeing the heap, late detection, a standby that
applies its records only at the takeover, and a standby that is not current.

## Trace

A temporary build logged the time of each step, with [the tail listing](tail-listing.md) and [the early claim](early-claim.md). It ran `bench failover --warmup 15s --duration 45s` three times on 32 cores,
and the same with `--block-size 65536 --rate 8000 --warmup 10s --duration 30s`. No older build ran alternately. New standbys got the log after 250 ms in that build.

| Stall, ms | SIGTERM | SIGKILL | SIGSTOP | p99 of the run |
|---|---|---|---|---|
| 40,000 commits/s | 168, 146, 132 | 610, 992, 664 | 860, 765, 785 | 147, 199, 163 |
| Target | 220 | 450 | 750 | |
| 8,000 of 64 KiB | 236, 224 | 644, 576 | 1,048, 792 | 380, 297 |

No commit failed in those five runs. In the third run with large blocks, the host withheld 246 CPU seconds: shards kept moving after the SIGSTOP, and 1,438 commits failed. That was not examined.

The steps at 40,000 commits/s, in ms after the signal, with the range of the three runs:

| Step | SIGKILL | SIGSTOP |
|---|---|---|
| The sockets close | 73-99 | |
| The median takeover starts | 124-150 | 346-423 |
| Its records are applied | 132-160 | 350-425 |
| Its revision record is read, and its claim is sent | 250-256 | 389-448 |
| The end is published | 319-376 | 449-520 |
| The median shard replies | 409-605 | 575-637 |
| The last shard replies | 594, 982, 632 | 645-740 |

- **Applying the records costs under 15 ms** for the median shard. That guess was wrong.
- **The sockets close after 73-99 ms,** and after 183-249 ms with large blocks. An idle JVM with 4 GiB took 52 ms with huge pages, and 1,036 ms without. The verdict then takes 35-60 ms more.
- **After SIGKILL, the first reads take about 100 ms instead of 40.** The victim had over 100 shards, and one survivor had restarted 12 s earlier. Its new connections and cold code are the probable cause.
- **The slowest of 100 shards decides the stall.** In two runs it had waited 200-265 ms for its read of the revision record. That read now has two copies, which was not measured.
- **One standby was not current,** in one of nine outages. It replayed the log for 620 ms. The cause is unknown.
- **After SIGSTOP, one worker gets its first reply 110-240 ms after the shard's first.** The re-sent backlog and a collection pause of 40 ms fall into that time. It was not traced further.

## Credits and later probes are no regression

`bench failover --warmup 20s --duration 30s` ran alternately on 03cb2e72 and 5cb62e0a, which has credits and later probes. The medians do not differ beyond the ranges.

| Three runs, ms | SIGTERM | SIGKILL | SIGSTOP | p99 of the run |
|---|---|---|---|---|
| 03cb2e72 | 252, 196, 150 | 729, 626, 886 | 982, 729, 785 | 370, 311, 433 |
| 5cb62e0a | 208, 212, 168 | 1,312, 593, 510 | 838, 726, 713 | 663, 286, 266 |

## A second trace

The same command then ran alternately on 816b7347, which has [the changes for the slowest failovers](failover-tail.md), and on its parent. Both builds logged each step and each thread's CPU time.
No run had a violation. The host withheld 9 to 229 CPU seconds of a run.

| Three runs, ms | SIGTERM | SIGKILL | SIGSTOP | Slowest commit after SIGKILL | After SIGSTOP | p99 of the run |
|---|---|---|---|---|---|---|
| Parent | 163, 181, 169 | 1,019, 605, 921 | 882, 723, 743 | 1,471, 702, 1,233 | 1,380, 911, 817 | 511, 272, 587 |
| 816b7347 | 123, 143, 172 | 821, 821, 928 | 787, 695, 703 | 967, 1,056, 1,115 | 937, 809, 790 | 437, 420, 457 |
| Target | 220 | 450 | 750 | | | About 140 |

**These runs show no gain beyond their noise, and SIGKILL still misses its target by a factor of two.** None had a standby without the log, so they did not meet the case that was fixed.
After SIGSTOP, clients now re-send to the median shard after 384 to 414 ms, instead of 530 to 628.

| Step of the median shard on 816b7347, ms after the signal | SIGKILL | Its roofline | SIGSTOP |
|---|---|---|---|
| The sockets close | 116-121 | 120 | |
| The verdict | 152-158 | 122 | 321-377 |
| The takeover starts | 170-201 | 122 | 337-394 |
| The revision record is read | 260-308 | | 361-421 |
| The stream's end is published | 398-483 | 210 | 441-515 |
| The first commit is decided | 486-556 | 210 | 489-577 |
| It is answered | 702-727 | 250 | 568-707 |

The roofline is the closing of the sockets, a seal of 55 ms and two writes. Three things stand in the way:

1. **One survivor takes all shards,** probably because the other node restarted 7 s earlier and is no standby yet. It got 128 and 134 shards in two runs, and 58 in the third. After SIGSTOP, two survivors take about 40 each.
2. **Its takeovers saturate the adapter's threads.** Their CPU time rises from 0.4 to 2 cores for 300 ms, so the end takes 200 to 310 ms from the start of the takeover, against about 110 after SIGSTOP.
   A run at a low rate counted about 1,300 additional requests and 520 new connections for 123 shards: each shard has two copies of a read, three of each of two writes, and their read-backs.
3. **The backlog is decided before the first answers leave.** The event loops use 5 to 6 cores for 200 ms, and the first answer takes 170 to 220 ms instead of 45. All shards share one stream, so it waits for the others' segments.

The optimizing compiler uses two to three cores meanwhile. Not tried: fewer copies while many shards are taken over, connections that are opened in advance, and a first segment that holds only one commit of each shard.

## A node that is short of CPU time

`ControlCostTest.crashCostsOneReadOfTheStream` has eight nodes at about 75% of their CPU time. The survivor that gets the busiest shards is saturated for a second, so all its other work delays commits.

| Change | Slowest commit on seeds 1 to 6, ms | Slowest read, ms |
|---|---|---|
| None | 1,245, 774, 882, 923, 794, 1,010 | 919-1,235 |
| A read waits up to 250 ms for a running seal, instead of walking the same stream | 1,185, 921, 843, 815, 774, 1,076 | 713-1,035 |
| **And a new standby gets the log up to 2 s later while the leader is short of CPU time** | 1,183, 705, 993, 676, 701, 838 | 686-933 |
| The same, but after 250 ms instead of 100 in any case | 588, 714, 738, 674, 572, 1,262 | 651-1,078 |

The last was not kept, because one of 30 seeds then missed the limit of `StandbyTest.newStandbyIsReadyForSecondFailure`. The kept version takes 155-236 ms there on 60 seeds, against a limit of 250.
One seed of six still missed the limit of 1 s. After later changes to the planner all six pass, with a margin that was not measured. Standbys are chosen without regard to the load that they would inherit, which is the next thing to change.

When 10 of 30 nodes are killed at once, with all 8 leaders, the slowest commit takes 469 and 503 ms on two seeds. That is in virtual time without CPU costs, at 1,000 commits/s.


