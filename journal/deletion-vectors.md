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
| Store only each version's new marks | A listing would read up to 2,000 entries for each block instead of two |
| Store the whole vector in each entry | It was built first, and wrote 1.87 MB for each upsert of a long run. See below |
| The vector inside the block's entry | Each mark would rewrite up to 16 KiB of metadata, and restores and old versions would still need the history |
| A compressed bitmap, such as Roaring | A vector has at most 4,096 rows. As gaps they take about one byte each, and a list of integers needs no library in Python or in JSON |

An entry holds either a whole vector or the rows since one, its base. The first estimate, of about 1 MB with whole vectors, forgot that each entry is written to the log, to an index file
and again by merges: about 4.4 times in all. No threshold for rewriting blocks could bring that below 1.7 MB. The commit "Store a deletion vector as the rows since its base" replaced that design.

## Rewrites beside upserts

A rewrite that loses to an upsert keeps its copies. It maps the new marks to their positions there, through the permutation if it sorted, and commits the copies with those marks. A compaction also keeps
its plan, because copying the winner's new block would give the next upsert time to win too.

It must still commit between two upserts that mark its blocks. Beside 13 upserts a second, the first benchmark's compaction did not commit until the load ended, after 14 s: it waited up to 2 s between attempts, a delay meant
for rewrites that compete with each other. An attempt that only inherited marks now repeats at once. At far higher rates it could still fail after its 100 attempts, and a Python delete, which inherited nothing, at any steady rate.

So a rewrite now declares **moves**: where the rows of each removed block went. The leader marks there what was marked since, and a test with an upsert before every attempt commits at the second. Java sends them only after a conflict,
because a sort lists the position of each row. Python always does. Beyond 4,096 blocks or a million listed rows, the client still inherits by itself.

No attempt that copied nothing waits now, up to the 16th. The delay grew with each loss, and so favored the upserts that came later.

An upsert with an order column keeps its rows in memory, and writes them only after the lookup. Staging them first and marking the outdated ones would need no memory, but a repeated file is outdated as a whole, which exceeds any limit on marks.

## Measurements

`varve bench upserts --nodes 3 --shards 4`, on 32 idle cores with the simulated S3. Each cell has three alternating runs, and is the median time of 1,000 random keys from a running process.

| Table | Release 0.4.0 | With marks | Beside eight upserters, appends and compaction |
|---|---|---|---|
| 20 million orders, 218 MB | 2,485, 2,691, 2,699 ms; 203 to 206 MB written | 294, 300, 325 ms | 617, 603, 658 ms; p99 1,535 to 1,635 ms; slowest 3,064 ms |
| 2 million wide rows with random text keys, 273 MB | 2,301, 1,991, 2,003 ms; 275 to 281 MB written | 278, 300, 290 ms | 639, 537, 506 ms; p99 4,768 to 6,380 ms |

The first upsert of a process took 821 to 951 ms. The contended runs predate the change of the retry delay. Their keys are independent draws, so 5% of all pairs of upserts share a key in the first table and 39% in the second. Those are real conflicts, and probably make the tails.

The store received these bytes for each upsert into the orders, including the log, packs, index files and an idle cluster's own writes. They are single runs with one node.

| Run | Bytes |
|---|---|
| The first 10 | 161,000 |
| Beside the other writers, including theirs | 293,000 |
| 800 without a compaction, with whole vectors | 1,869,000 |
| 800 without a compaction, with bases | 400,000 |

The lookup reads the key column of every block whose bounds allow a key, so its time grows with the table. A one-probe Bloom filter of the upsert's keys spares it an allocation and a 128-bit hash for each row.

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

A move replaces that comparison by one of rows. The client lists the marks that it saw, each of which its copies omit or inherit. The leader refuses the commit if one is gone, which only a restore causes, and otherwise marks each further row in the copy.
A further row that the commit deletes is a conflict too, so that its row count stays exact. Moves are checked in the last step, and the fingerprint names their blocks, so no attempt without them can skip a check.

**R61** refuses a listing or a read of a marked block unless the request accepts vectors. A new metadata version for the whole table would have been simpler, but it would
stop old programs from appending, and would stay after the marks are applied. A listing must fail too, because an old client computes `count(*)` from it. The one
exception is the listing of a single first block, with which old clients read a table's schema.

**R62** keeps erasure true. A marked row stays in its block, so the expiry of the last version that shows it frees nothing. The scan that follows each expiry,
tag deletion and drop therefore judges every block that has a vector. If some row is marked in all retained versions that have the block, the erasure is blocked. Between two
such scans the answer cannot change: a new mark's row is shown by the previous version, which is retained, and a restore selects a retained version.

A copy's inherited marks are left to its source block while the version before the copy is retained, so that no erasure is blocked by a row that a retained version shows.
Two races shaped that rule.

- Once the block is rewritten and expired, the block's own erasure has a later position than the blocked one. A caller that waits for the earlier one would see it
  complete while the block is still being deleted. So the record of the blocked erasure stays until the later one is complete.
- An expiry during a scan can make a vector garbage after the scan has kept its block. The scan then finds no blocking table, although the block stays until the repeated
  scan. So a scan that deletes a vector and must be repeated counts as blocked.

Computing the answer in `get_erasure` alone would need no stored state, but its work would be unbounded, and it could not close the first race.

## Retention

A policy expired versions, but never rewrote a block, so a replaced row stayed for good and the erasure stayed blocked. The leader now rewrites the blocks that have a mark in the oldest retained version. Rewriting every
marked block at each expiry would rewrite a table with scattered corrections ten times in a retention. This does it once, at the price that the row lasts for two retentions.

## Contention on idle cores

`bench upserts --shards 4` on 32 idle cores had a median of 294 to 325 ms alone in three runs. Beside eight other upserters, appends and compaction, an early build had a p99 of 1.5 to 1.6 s.
With the merging of scattered blocks and immediate retries, and `--checkpoint-delay 0s --warmup 1s`, two runs had 1,862 and 1,691 ms, and a third exceeded its time limit. The target is 1,500 ms.
In one run with `--upserts 100` on 4 busy cores, each wrote 0.44 MB, and the blocks that overlap one day rose from 6.1 to 10.1.
