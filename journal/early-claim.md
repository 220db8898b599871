# Claiming a shard before its epoch has ended

## Problem

After its detection, a failover needed five writes in sequence: the seal, the stream's end, the root, the revision record and the first segment. A handover needed four, with the release in place of the first two.
The root waited for the end only because it stored the position at which the new epoch starts.

## Options

| Writes | Rounds | Result |
|---|---|---|
| 5 | Seal; end; root; record; segment | Stall after SIGKILL 301-361 ms, in virtual time at 40,000 commits/s with [the tail listing](tail-listing.md) |
| 4 | A swap that freezes the stream record runs beside the seal | Not built. It does nothing for a handover or a zonal stream |
| **3** | **Seal and root; end and record; segment** | 253-305 ms when only its timing was emulated. A handover needs only the release and the segment |
| 2 | The segment assumes an end that is not validated | A reader must omit an epoch that the record does not name, so an old copy of the record could make it stale. That loses a protection for about 50 ms |
| 3, with a claim that others may replace | An explicit root beside the first segment | An old copy of the root could hide acknowledged commits until the record is raised again |
| 3, with the standby named in advance | No root swap at the failover | Any other candidate would have to seal that standby's stream |

## The rules (S19, S20)

The root keeps its current epoch, and gets a **claim**: the next epoch, its leader, its stream and its first slot. The claimed epoch begins wherever the current one ends (S3).
That end is a durable release or a published end, and neither ever changes. So every process that has read up to it derives the same root in memory. The new leader stores that root about a second later.

- **One successor.** The claim is a compare-and-swap, and a root has at most one. The old leader's own swaps fail from then on, so the checkpoint under a claim is final.
- **No lost commit.** The old leader's acknowledged commits precede the end, and the successor starts only once it holds the log up to there. That is the same condition as before.
- **Readers.** A walk that finds neither a release nor an end was made before the successor could start. Otherwise it follows the claim.
  A stopping leader's final checkpoint covers its release, and no walker finds that release afterwards. So a process that knows it adds no claim to that root, and stores the end instead.
  The first version did claim, and [readers missed commits](bugs/bug-late-claim-hid-release.md).
- **S6 and R34** still count from the end, because the successor starts after it.
- **S16.** A root with a claim counts as a revision of the claimed epoch, so two claims on copies of one root differ. No mutation is decided before the record names it.
- **Deletion.** A claim names its stream (S7), and a leader that asks whether it has a successor counts a claim as one (R14).

`concurrent-takeover.pml` has two candidates, a reader, releases, checkpoints, trimming, single copies in a zone and one restored root. Three configurations have 4.7, 4.5 and 26.9 million states.
Two more, of 2.6 and 33.7 million, have a final checkpoint that covers the release. All 12 mutations are detected.
Two candidates and a reader are checked only without zones and restores. Its first counterexample was an error of the model that the code must also avoid: a release is not durable if an earlier slot has only one copy.

## Cost

A claim cannot be withdrawn. If the claimant fails before its start, its stream must be sealed, as if it had failed just after the start. So only a current standby claims early, and only after it has
the memory and has read the shard's clock. If its attempt times out, the next one starts the claimed epoch without a seal. Each early claim also costs one more swap of the root and of the record.

The target of a handover claims while the leader still serves, which takes about 120 ms. A checkpoint that fails in that time does not end the epoch at once.
Otherwise a few of every hundred shards would lose their orderly release.

## What went wrong

With four nodes in two equal sides, both sides seal each other's streams. The slowest commit of 12 seeds rose from 712-928 ms to 801-1,552 ms.

| Guess | Change | Slowest commit, ms |
|---|---|---|
| Claims name streams that are then sealed, and those epochs end at their start | Such a claimant claims again at once. It was kept, but was not the main cause | 700-1,582 |
| The root names the old leader for another second, and the other side reads it to find the leader | That read also checks whether the old stream has ended | 710-956 |
