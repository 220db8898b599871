# Keeping the bounds of blocks narrow

## Problem

A query skips a block by its bounds, and rewrites destroyed them. A delete packed the kept rows of all its source blocks into full blocks, so two distant
sources shared a copy whose bounds spanned the gap. Among 20 million orders in time order, 7 of 558 blocks overlapped one day after the load, and 201 did after
2 upserts and 14 deletes. A compaction did not repair that, and nothing could sort a table.

## Deletes

Each source block now gets its own copy, so no bound widens. Merging is left to compaction. The price is that a delete no longer lowers the number of small blocks.

## Compaction

No declared column is needed. `KeyDistribution` samples the bounds of up to 1,024 blocks, and finds the column in which blocks are narrowest. It measures a
distance in bytes of the table, so the same rule serves text, numbers and times. These rules were considered on paper, and only the last was built:

| Rule | Why not |
|---|---|
| Merge only consecutive block ids | After a delete, ids no longer follow the data. A correction also lies between two appends |
| Merge unless another block lies in the gap | A scattered correction has no gap to anything. It would merge with today's appends, and make each new block as wide as the table |
| Protect every clustered column | The groups multiply with each independent column, and tiny blocks would stay unmerged |
| **Merge blocks of one level of width that have no gap, in one column** | |

Two details came from counterexamples. A block of one row is narrow in every column, so consecutive tiny blocks form one sample; otherwise a random column would
look clustered. And the first gap threshold was the size of a full block, which a test refuted: real full blocks are slightly smaller, so their neighbours merged across them.

These are the blocks that overlap one day, as the mean of 90 days. Of the 100 upserts, 90 had 10 random keys and 10 had 1,000.

| After | Blocks | Overlap one day |
|---|---|---|
| The load | 558 | 7.2 |
| 100 upserts | 658 | 89.5 |
| One compaction | 561 | 9.1 |
| Two deletes of a customer, each of about 95 blocks | 561 | 9.1 |

Each upsert adds one tiny block that spans its keys. So an upsert now merges the earlier ones in its own commit, once there are three. That was first rejected, because concurrent upserts would all merge
the same blocks and conflict. It therefore merges only in its first attempt, and only if the database did not change during its lookup. A compaction after the commit would need no such test, but one call would then make two versions.
A busy database still needs compaction. After 100 upserts of 1,000 keys each, 10.1 blocks overlap one day, and after the load 6.1. The store received 0.44 MB for each.

## Sorting

DuckDB has an external sort, but nodes have no DuckDB, and automatic compaction must sort too. So `RowSorter` is the only sort. It sorts by exact keys, not by the truncated ones of bounds.
Its first design did not spill on a node, and passed each run on. Narrow rows then fill a run before eight blocks are read, the blocks still overlap afterwards, and the compaction never ends.
A node therefore spills as well, up to the 32 MiB of a step, to a file without a name.

With a sort key, merging sorted small blocks is not enough: if the key is unrelated to the arrival, each full block spans all keys. So four to eight full blocks of one level that share a range are sorted together.
A step is then bounded, and a row is rewritten once for each level. Each step lowers the total overlap, so the steps end. Only the key's first column counts, because the bounds of a second say nothing unless the first is constant.

These are single runs on 3 cores of a busy machine.

| Case | Result |
|---|---|
| `--order-by customer_id,ts` on 20 million orders (2 GB uncompressed), with a heap of 512 MiB | About 150 s, with no dominant cost in the profile. One customer's query then reads 0.45 MB, and before 74 |
| Automatic compaction of 2.2 million orders in 63 blocks, with that sort key | After 14 steps and 25 s, a query of two customers reads 1.4 MB, and before 26 |
