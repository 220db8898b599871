# Commits stayed slow after an overload of the store link

**Found by** an independent review of the history: `OverloadTest.boundsLatencyOnSaturatedStoreLink` ran only seed 1. Release 0.3.0 fails it on 14 of 24 seeds, by goodput during the overload
or by latency 4 s after it. When other fixes changed the random sequence, seed 1 failed too, and the latency check was first moved to an expected failure. It is back, unchanged.

Traces of the store requests and of the client's window showed five causes. Each row includes the ones above it.

| Cause | Fix | Seeds that fail |
|---|---|---|
| | None | 15 of 24 |
| Hedges of large writes resumed whenever the client's window had shortened the queue, and filled the link | None while the link counts as saturated | 25 of 48, but only one by goodput instead of 8 of 24 |
| The latencies of the overload paced segments and delayed hedges for the next 512 writes | 16 successive fast samples discard them | 19 of 48 |
| A pack of up to 2 MiB stayed open from before the saturation, and blocked the link for 1 s at the next checkpoint. Also, each commit needed an upload and a log write for 30 s | `LinkBudget` closes the pack when the saturation begins. While the link has no queue, a commit of the last 500 ms is inline, with a pack of its own | 9 of 48. With "fast" as half of the median instead of a quarter, 3 of 96 |
| The window took noise between sizes 7 and 3 for proof that its calls cause no queue, and doubled its target | Below size 8, only size 2 is such proof | 1 of 96 |

**Failed attempts.** Three spare permits in the window changed nothing. Inline blocks for all commits failed every seed by goodput. Requiring size 2 below size 16 passed all 96 seeds,
but failed two other cases of `OverloadTest` on 2 of 12 seeds each.

**Left.** The one seed had a commit of 217 ms. A checkpoint's index file occupies this link for 130 ms, so some seed will always miss the limit.

**A second case.** `drainsBacklogAtNearlyFullCapacity` passes 12 of 12 seeds on 0.3.0, and had begun to fail 8. Ten swaps of the stream record a second (S14) then took about 2% of that test's event loop.
The newest calls of a backlog now get an eighth of its permits instead of a quarter, and 1 of 24 seeds fails, at 5,121 ms. `keepsGoodputAtThreeTimesCapacityAndRecovers` also fails 1 of 24.

**Tests.** `OverloadTest`, `ManySeedsTest`, `LatencyWindowTest` and `CongestionDetectorTest`.

**Cost.** For 30 s after large writes were slow, one slow write of 16 KiB or more waits for key rotation or its stall timeout. A recent commit then uses twice its bytes of the link. Nothing was measured on real processes.

**Later.** The counters of [usage in a period](../usage-periods.md) added a few bytes to each commit, and seed 1 then had a commit of 214 ms behind the first checkpoint's index file, where it had been 183 ms.
A quiet shard now postpones its checkpoint while the link counts as saturated, which removes that cause. It does not measurably lower the share of seeds that miss a limit:
of 120, 7 missed one without the counters, 14 with them, and 11 with both changes. About half of the 11 miss the goodput.
