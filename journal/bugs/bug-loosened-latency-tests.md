# Limits of fault tests that had been loosened

An independent review of the history found three limits that had been removed, or that held only on seed 1. None loses data or gives a wrong answer. All figures are in virtual time.

| Limit | State |
|---|---|
| 4 s after an overload of the store link, ten commits each take under 200 ms | [Fixed](bug-slow-recovery-of-store-link.md), and in `OverloadTest` again |
| After a crash, a node sends fewer than 2 requests for each slot (I4) | [Fixed](#requests-to-empty-slots), and in `StabilityTest.crashCostsOneReadOfTheStream` again |
| A cold restart keeps commits under 1 s, and two failovers at 75% CPU under 10 s | The first is [fixed](#requests-to-empty-slots). The second scenario still has [rare misses](#what-is-left) |

## Requests for each slot

Seeds 1 and 2 had 2.03 and 2.12. The suspected cause, that shards do not share their reads of blocks, was not the main one. Each standby seals three keys of each of the last slots,
and read each seal back up to four times. A dozen slots thus got 70 to 170 reads each.

**Fix.** A seal is read back once. The limit then held on 7 of 8 seeds, and the other had 2.09. **Cost.** A seal with a slow reply may be confirmed later. That was not measured.
The limit of six times the segments' bytes during the takeover stays as a second check. One of those seeds missed it, with 6.3.

## Cold restarts

Of 16 seeds, two missed the first limit (1,103 and 1,573 ms), and two the second (10,350 and 11,193 ms). In two traced misses of the first, the slow commits follow the crash, and
precede the restart. In one of them the two survivors, at 75% CPU, sent about 850 writes and 1,300 reads of log keys in 0.8 s, against about 100 and 190 in a calm 0.2 s. The probable cause is that
the batch of seals grows from 12 to 48 slots. Fewer read-backs did not fix it: one of 16 seeds still had 1,387 ms. Smaller batches were not tried, and the second limit was not traced.

## Requests to empty slots

A later trace confirmed that cause. A standby lagged 13 slots, so its first 12 seals all met segments, and the next 48 slots were all empty. A read's probes likewise grew from 2 slots to 32, with three keys each.
In the crash of `StabilityTest`, those probes were about a fifth of all reads of the stream.

**Fix.** The second batch of seals has 12 slots too. Probes grow from 2 to 8 to 32, and stay at 8 once the listing is complete.

| Change | Slowest commit of a cold restart on 24 seeds, ms |
|---|---|
| None | Up to 1,173, and two above the limit |
| 12 seals in the second batch | 508 to 802 |
| That, and seals wait for the stream record (not kept) | 618 to 819 |
| 12 seals, and fewer probes | 455 to 738 |

The crash scenario then passed 12 of 12 seeds, with 1.49 to 1.82 requests for each slot, and at most 4.9 times the segments' bytes. **Test.** `ManySeedsTest.boundsLatencyOfColdRestart`.
**Cost.** A walk that must overtake a running writer can need one more batch. Not measured.

## What is left

In two runs of 24 seeds, one seed of the saturated link acknowledged 360 commits where it needs more than 360. In one of them, a seed of the two failovers still moved two shards after 30 s.
Their slowest commit reached 9.4 s in an earlier run. Later, 5 of 300 seeds of the link failed: that one, and four with commits of 201 to 269 ms for a limit of 200.
`ManySeedsTest.allSeedsBoundLatencyOnSaturatedStoreLink` is expected to fail. It searches for a failing seed, because any change of the random sequence can move those.

The search over 200 seeds of the two failovers had been dropped. On two earlier builds, 260 seeds passed. On a later one, one of 200 had a commit of 10.7 s, and the last move of another came in the 30th second.
The survivors need 112% of their CPU time there, and the new process is ten times slower, so no fix was attempted. At a utilization of 85% instead of 75%, 6 of 10 seeds miss the first limit, five of them by a timeout, and 3 still move shards.
`allSeedsBoundLatencyOfFailovers` and `allSeedsSettleAfterFailovers` are expected to fail. They search 24 seeds at 85%, and then the 200 at 75%.
