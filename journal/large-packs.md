# Large packs

## Problem

A pack was full at 2 MiB, which is 32 commits of 64 KiB and so 0.16 USD per million commits. A prototype with packs of 8 MiB lowered the bill of a 2-node slice from 1.09 to 0.97 USD, with an unchanged p99 of 113 ms.
Packs could grow only after [repacking was bounded](bounded-repacking.md). Each pack was also copied twice more on its way to the store: once unintentionally by protobuf's `unsafeWrap` of a direct buffer, and once into a joined heap object.

## Decision

**A pack is full at 8 MiB, or from 2 MiB if a larger one would cost more than it saves.**

| Limit | Why |
|---|---|
| Memory tables and packs use a third of their memory | 256 shards on one node would buffer 1 GiB on average. From half of the limit each shard writes a checkpoint every second, which costs more than small packs |
| The pack has a sixteenth of what the store accepts in a second | At 10 MB/s, 8 MiB would occupy the link for 0.8 s beside the log writes. Such a node writes few packs anyway |

**A busy database has its own pack.** It counts as busy once it has a third of a full shared pack, and until it fills none between two checkpoints. A shard has at most three such databases.
Their packs expire whole, and no neighbor's erasure rewrites them. A log section still has blocks of one pack, so a change of pack starts a section, and the end of a pack names its position.
The sweeps had treated every position below the open pack's as registered, and every later one as unwritten. Both now test the set of open packs: otherwise the sweep after an adoption would have emptied a stored pack.

**The store writes from the pack's own buffers.** A block is copied once, into pooled direct memory. Keeping the received arrays instead would have the garbage collector copy them during the seconds that they wait.

By calculation, full packs of 8 MiB cost 0.04 USD per million commits of 64 KiB. Their effect on the slice's bill and on a takeover was not measured by itself.

## Not built: sorting the shared pack

A decision gives each block its pack and offset for good. A sorted pack would need a second mapping for every read, backup and check, or a relocation entry for every block.
On the slice a shard has 47 databases, so a quiet one has fewer than three blocks in a pack, and sorting would save few reads. Repacking does sort, because it records relocations anyway.
