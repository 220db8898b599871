# Taking a scan's filters from DuckDB's optimizer

## Problem

Ranges came from the syntax tree, and only for literal comparisons on a table that the query named once. On 20 million orders (234 MB), a day selected by a cast, an interval or a join
read every block. Python skipped no block at all, and nodes fetched whole blocks for it: 243 MB for an answer that needs 0.5.

## Where the filters come from

| Option | Result |
|---|---|
| Filter pushdown into the table function | DuckDB's C API, which the JDBC driver uses, has none |
| Pushdown into Python's Arrow scan | The scan must then apply the filter, and Arrow compares NaN differently. It would also exist only in Python |
| More cases in the syntax tree | It would repeat DuckDB's binding, casts and constant folding, where a mistake is a wrong answer |
| **`json_serialize_plan` of the optimized plan** | Constants are folded and typed, and each filter is above its scan |

One interpreter, `DuckDbPlan`, reads the plans of DuckDB 1.5 and 2.0. Python sends its plan to a node. The filters stay in the query, so the interpreter may only err by skipping too little,
and whatever it does not recognize skips nothing. `FilterFinderTest` and `test_skipping.py` fail if a new format silently ends the skipping.

What failed on the way:

- DuckDB 2.0 cannot serialize a plan with a C table function. The query is planned against an empty table instead, without the optimizers that would exploit its emptiness.
- DuckDB 1.5 failed to serialize 3 of 11 test queries, after it had swapped the sides of a join. They were right but slow, which only a test of block counts showed. That optimizer is off while planning.
  The benchmark then found the same failure for a common table expression with unused columns, so Python also plans without their removal.
- `now()` is folded, so the plan and the query share a transaction. The CSV export starts again after an intended error, which aborts that transaction; it now plans again.
- A plan does not show the values of parameters, and DuckDB gives no position for `?`. Python plans with variables in their place, and compares two syntax trees to number them.

## Reading less of a block

For `customer_id = 4242`, all bounds allow a match, and about 90 of 558 blocks have one. A filter of single values therefore fetches its own columns first: 74 MB in place of 234, for one more round trip.
A node applies the filter to rows too, so Python receives 95 rows and not 3 million.

Bounds alone cannot serve `ORDER BY ... LIMIT`, because they do not count nulls or marked rows. The first design read the block that *ends* first, whose keys are a safe limit. That is one block in a table in time order, but in a table without order its limit
excluded nothing, and 20 rows read 32 of 35 MB. `TopRowSearch` reads the blocks that *start* first.

A new DuckDB takes about 20 ms, which is more than a day's query. Reusing one would share its state between tenants, so a process opens the next one in the background instead.

## Changes from Python

Python's upserts and deletes could have been mutations that a node runs as a client. The node's own attempts would then need the caller's identity and fences, and a mistake there breaks P3. Instead nodes only compute parts of the commit
(`prepare.proto`), and Python sends it through the code that already decides outcomes. A node cannot evaluate a predicate, so Python does, and sends a bitmap for each block. A node copies each block in its own request, so no request grows with the delete.

Python's executors refuse work once the main thread has ended, which would have failed the queries of other threads. The client uses plain threads.

## Results

[Performance](../docs/performance.md#tables) has the orders. The second data set has 2 million rows of 45 columns with text keys and no order. This is one run on the same 3 busy cores, and no run alternated with the earlier code.

| Query | Fetched MB | Parquet ms | Python ms | Java ms |
|---|---|---|---|---|
| Two columns of all rows | 8.3 | 46 | 652 | 301 |
| One key | 34 | 125 | 401 | 304 |
| Five keys | 35 | 901 | 460 | 281 |
| A prefix of the key | 39 | 108 | 504 | 339 |
| One organization, whose rows are in most blocks | 294 | 808 | 3,339 | 2,177 |
| The latest 20 rows | 27 | 314 | 390 | 441 |

A lookup by an unsorted key reads the whole key column, and only a sort key avoids that. A scan of all rows from Python is eight times slower than Parquet. A node decodes, validates and compresses each block again,
and the view's `LIMIT` probably makes DuckDB consume the batches on one thread. In a profile of the node, decoding took 29% and validation 16%. Bounds that nobody read took 21%, and are no longer computed.

## Joins, filtered limits and UUIDs

DuckDB gives a table function no run-time filter. So if the other side of an equality is up to four blocks of a table, they are read first, and each key becomes a range. Where that table has no filter and its keys skip no block, they are dropped:
the keys of a dimension match every row, and testing each would only cost time.

A filter of ranges may be too wide, and so cannot count the rows for a `LIMIT`. `PlanPredicate` proves single rows instead, for comparisons with constants. The latest 20 refunds fetch 0.17 MB.

Release 0.1.0 stored UUIDs as text, with the bounds of that text. Their keys therefore start with a byte that no text has. A `commit_rows` without a job summary gets no such bounds, because its key's digest covers the metadata.

## Open

- The result of a scalar subquery skips nothing, nor do the keys of any but the first join.
- `BOOLEAN` and `TIME` have no bounds.
