# Deletion vectors

## The problem

An upsert rewrote every block that held one of its keys. On 20 million orders in 558 blocks (234 MB), release 0.4.0 took 13 s and wrote 197 MB for
1,000 random keys. On 2 million rows, one row cost 1.35 MB, and 100 scattered rows the whole table. Eight writers with disjoint keys finished 11 upserts in
23 s, because any two of them rewrote a common block. Lance, which marks rows, wrote 0.12 MB for the 1,000 keys.

## The decision

An upsert **marks** the stored rows that it replaces. The leader keeps each block's marked rows, its **deletion vector**, in the index, under the block's
id and the version that last added to it. A listing returns the vector with the block.

| Option | Why not |
|---|---|
| Equality deletes: store the replaced keys, and join them at each read | Every scan pays for the join, and `count(*)` can no longer come from metadata |
| Vectors as blocks of their own | A read needs a second store request for each block, and the leader cannot see that two sets of marks are disjoint |
| Store only each version's new marks | A listing would read up to 2,000 entries for each block instead of one |
| The vector inside the block's entry | Each mark would rewrite up to 16 KiB of metadata, and restores and old versions would still need the history |
| A compressed bitmap, such as Roaring | A vector has at most 4,096 rows. As gaps they take about one byte each, and a list of integers needs no library in Python or in JSON |

## The rules

**R60** keeps a row from leaving a table twice, and from coming back. A mark needs a live block and an unmarked row. A removal names the version of the vector
that its client saw, and the leader compares that with the vector of the latest version. The entry under a block and a version never changes, so equal versions
mean equal marks.

The first plan had a commit name one `read_version`, and refused it if a removed block had been marked since. That misses a restore: a compaction reads a
block with row 7 marked, a restore returns to a version before that mark, and the compaction's copy then loses row 7. No vector was written after its
`read_version`. Refusing every commit across a restore would have repaired it, at the cost of a second rule. The comparison for each block needs neither, and
it also covers clients of earlier releases, which name no vector and so expect none.

A commit in several steps checks each removal in its own step. That suffices, because any other version first undoes those steps. Its fingerprint covers the
expected vectors, so a later attempt with other ones cannot inherit the checks. Marks are written only in the last step, and so need no undoing.

**R61** refuses a listing or a read of a marked block unless the request accepts vectors. A new metadata version for the whole table would have been simpler, but it would
stop old programs from appending, and would stay after the marks are applied. A listing must fail too, because an old client computes `count(*)` from it. The one
exception is the listing of a single first block, with which old clients read a table's schema.

**R62** keeps erasure true. A marked row stays in its block, so the expiry of the last version that shows it frees nothing. The scan that follows each expiry,
tag deletion and drop therefore judges every block that has a vector. If some row is marked in all retained versions that have the block, the erasure is blocked. Between two
such scans the answer cannot change: a new mark's row is shown by the previous version, which is retained, and a restore selects a retained version.

Two races shaped that rule.

- Once the block is rewritten and expired, the block's own erasure has a later position than the blocked one. A caller that waits for the earlier one would see it
  complete while the block is still being deleted. So the record of the blocked erasure stays until the later one is complete.
- An expiry during a scan can make a vector garbage after the scan has kept its block. The scan then finds no blocking table, although the block stays until the repeated
  scan. So a scan that deletes a vector and must be repeated counts as blocked.

Computing the answer in `get_erasure` alone would need no stored state, but its work would be unbounded, and it could not close the first race.
