# Changed rows and holds

## The problem

A consumer could watch versions, but a manifest names only blocks. On 20 million orders, finding the 103 rows of one delete meant reading and comparing 6.9 million rows by hand, and a delete
could not be told from a compaction: both remove blocks and add others. Equal row counts prove nothing, because any client may replace blocks with anything.

## The decision

The changes are derived from manifests and [deletion vectors](deletion-vectors.md). No row is stored for them, and rows have no ids.

| A version has | Its changes |
|---|---|
| Only added blocks | All their rows are inserts. One listing serves consecutive appends |
| Marked blocks | The difference of each block's vector from the previous version's gives the deletes |
| `rows_unchanged` | None, and no block is read. Every compaction sets it, also when its copies inherit marks |
| `deleted_rows` | Those rows of its removed blocks. A transaction declares them if they are at most 50,000 |
| Other removed blocks | The multiset difference between their rows and those of the copies, by 64-bit hashes with a random seed. Compactions of earlier releases take this path, and give no row |

Old blocks are read with the schema of the last version. That is sound because a stored name keeps its meaning until a restore, a truncation or a drop, and each of those fails the read.
The history is read first, with a feed and not a listing, because a listing omits expired versions and continues into a new database of the same name.

| Option | Why not |
|---|---|
| Store the changed rows with each commit, as Delta does | Each write pays for a consumer that may not exist, and erasure gets a second copy to remove |
| A `reset` row in the output, for a restore | A consumer that filters on `insert` and `delete` would skip it. An error cannot be skipped |
| Always compare the removed rows with the copies | It was built first, on the guess that a declaration would only halve the bytes. But hashing the 6.6 million rows of both sides took 32 CPU seconds for a delete of 106 orders, twice the delete's own |

So the cost follows the blocks that a version touched, and not the table. It does not follow the rows: the 1,000 deletes of a scattered upsert lie in most blocks of the table, and each of those is read.

Whoever wants the old values must fetch those blocks: storing them at the upsert only moves that read to the writer, and sections of fewer rows would multiply every scan's requests. So only the deleted rows are decoded now, and a node that plans
for Python no longer fetches the blocks too. A consumer that applies changes by a key can ask for only that column of the deletes. From Python on four busy cores, 1,000 scattered keys took 700 ms, and 123 with only the key.

## Holds (R63)

A tag keeps one version, and cannot move in one step. An open transaction keeps all versions from its base on, but its lease is at most an hour, and it blocks a drop.
A hold is a named version with a deadline, and every expiry, including a policy's, stops at the lowest hold. The expiry reads the holds in its own decision, and a hold is refused below the horizon, so no order of the
two loses a version that an acknowledged hold names.

The deadline is on the shard clock, like a lease. That clock never runs faster than real time, so neither a wrong time of day nor a failover ends a hold early. A maximum age is required,
because a forgotten consumer would otherwise stop erasure forever.

Deleting a hold names no observed state, unlike the removals of R19, because it removes no version. A delayed deletion can end a hold that was set again meanwhile. Its consumer may then get `version_expired`, but never a gap. Release 0.6.0 [fixed that](bugs/bug-delayed-deletion-of-later-hold.md).
