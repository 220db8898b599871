# A late claim hid a successor's commits from readers

Found by a review of [the early claim](../early-claim.md), before release 0.5.0. No release had the bug.

## Symptom

After a handover, a read from the store returned version 1, although the new leader had acknowledged version 2. That lasted until the new leader's next swap of the root.

## Cause

A stopping leader of a zonal log writes a final checkpoint, which covers its release. If a delayed request for a claim arrived afterwards, its target added the claim to that root.
The target had already read the release, so it started its epoch without a seal. But a walker ignores the sections that the checkpoint covers. It found neither a release nor a published end, and stayed in the previous epoch.

## Fix

A process adds no claim to a root whose checkpoint covers a release that it knows. It swaps the root at the takeover instead, and that root stores the end.
A process that does not know the release cannot learn it under that root, so it must seal the stream, and walkers find the published end.

## Test

`EarlyClaimTest.readerFollowsLateClaimAfterFinalCheckpointHasCoveredRelease`.

`concurrent-takeover.pml` missed the bug for three reasons: no checkpoint of the old leader covered its release, a candidate kept no knowledge from an earlier root, and a claim always stored an end that was known.
With `IS_STOPPING` it has all three, and the mutation `CLAIM_IGNORES_COVERED_RELEASE` is the unfixed rule. One search with both kinds of checkpoint exceeded 4 GB, so they are separate configurations.
