# What grew with size and age

## Problem

No operation should cost more on an old database, and no node should grow with time. Reading each path for its growth,
and then `bench aged`, `read`, `index` and `soak`, found the cases below. core/varve-engine/README.md has the final figures.
All timings come from a shared machine. The "before" figures are single runs at a load average near 170, the others near
50, so only their order of magnitude can be compared.

## Findings

| Case | Before | Change | After |
|---|---|---|---|
| A node reads from the store long after its previous read | It walked every segment since, into memory, because segments with blocks are never trimmed (found by reading) | A walk reads the checkpoint position beside its probes, and restarts there if it is more than 128 segments behind | Bounded by the tail |
| A past reader, standby or leader | Kept the tail and a memory table of each shard forever | Discarded after 45 to 90 s without use | |
| Diff across 100 versions | Listed both versions: 939 ms at 200,000 blocks | The manifests in between name the ids to list | 144 ms at 10 million |
| Blocking `listDatabases` | One shard after another: 3.4 s for 120,000 | A page of each shard in flight | 401 ms |
| fsck | Pages of 128 entries, one read a block: 219 s at 200,000 versions | Pages of 16,384 entries, and shared reads of neighbors (not measured separately) | 79 s at 1 million |
| Cold scan, 64 KiB and 4 MiB blocks | 0.14 and 0.18 GB/s | A window of up to 4,096 blocks or 256 MiB, and parallel decompression (not measured separately) | 0.7 and 0.9 GB/s |

The restart of a walk needs no new safety argument: a walk that ends before the checkpoint is invalid under R6 already.
The margin of 128 segments keeps frequent checkpoints from restarting a reader forever. Reading `root` first whenever the
replica's last update is old was rejected, because a resumed process takes old updates from its socket and looks current.

## Cold readers

A reader without a leader read the root, the log in lockstep batches of 2, 8, 32 and 128 slots, the root again and then two
index pages: 5 or 6 round trips on a quiet shard and, by the batch sizes, 9 with a tail of 250 segments. The target is 4.

- **The query also runs on the outdated state while the log is walked.** Its answer is discarded and its pages stay cached,
  which saves 2 round trips.
- **One round of 18 probes bounds the tail**, and a second reads the slots between them, at most 256 at a time. That saves 3
  at 250 segments. An empty probe was read after the request arrived, so it is a valid gap under R6 even if the leader fills
  it a moment later. At most 63 reads beyond the gap are wasted, besides the probes.

Listing the log directory would bound the tail too, but a listing costs as much as 12 reads and takes up to three times as long as one.
Answering a version that the checkpoint covers without any walk would take 3 round trips. I rejected it, because the tail may
hold the acknowledged expiry of that version or the drop of its database.

## Wrong guesses

**A larger scan window alone made small blocks five times slower**: 0.14 GB/s cached, against 0.67. With more than 256
calls pending, a stream flushes at intervals of a millisecond or more, and each flush stopped after one 128 KiB batch
because the connection was no longer ready. A connection that becomes ready now flushes at once, which gives 1.2 to 1.4 GB/s.

**A slowly rising heap need not be a leak.** A node had drifted from 15 to 23 MB in an earlier run. With default heaps
the caches take hours to fill, so the soak uses small ones. The heap rose until they were full and then stayed at 181 to
184 MiB, with no growth in the object count. That makes the caches the likely cause of the earlier drift.

**A ratio can pass on a useless run.** The first real-size `aged` run reported 0.74, with both p99 values above 5 s,
because the simulator was starved of CPU. It was repeated with a tenth of the reference traffic. The 10x figures for
mutations and fsck are from the first run, after that load had ended; its fsck shared reads only between adjacent blocks.

## Not done

- Cold scans miss 1 GB/s of stored bytes on a busy machine. Each block is one store request; adjacent ones could share one.
- The steps of one merge are sequential, so the 100-million-block load left 420 s of merging. Nothing slows commits when runs accumulate.
- A sweep lists a shard's whole index directory and rebuilds the set of needed files for each page. At 178 GiB that would be
  over 20 pages every 15 s.
- Resident size rose from 833 to 845 MiB in the soak's last 15 minutes. The cause was not identified.
