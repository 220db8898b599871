# Limits of fault tests that had been loosened

An independent review of the history found them. All three are tests again, in `ManySeedsTest`, and **all three still fail**. They are marked as expected to fail. None loses data or gives a wrong answer.

| Limit | Measured |
|---|---|
| After a crash, a node sends fewer than 2 requests for each slot (I4) | 2.03 and 2.12 on seeds 1 and 2 |
| 4 s after an overload of the store link, ten commits each take under 200 ms, and goodput during it is over 45 commits/s | Release 0.3.0 fails 14 of 24 seeds: 11 the latency, 3 the goodput. This release failed 15 to 18 |
| A cold restart keeps commits under 1 s, and two failovers at 75% CPU under 10 s | Of 8 seeds, two have 1,190 ms, and one 10,392 ms |

Seed 1 of `OverloadTest` had passed by chance, and failed once other fixes changed the random sequence. That test keeps its other assertions, and its limit of 200 ms for those ten commits moved to `ManySeedsTest`.

While the link counts as saturated, a commit needs an upload and a log write. Two attempts failed:

| Attempt | Seeds that fail, of 24 |
|---|---|
| None | 15 |
| Three spare permits in the client's window, instead of one | 15 |
| Inline blocks on a saturated link | 24, all by goodput |

No fix was tried for the other two. I4 needs shards to share their reads of a segment's blocks, although they rebuild their packs at different times.
