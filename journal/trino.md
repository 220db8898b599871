# The Trino connector

Only Varve's own clients could read its tables. Trino gives BI tools a dialect, drivers and distributed scans, with no second copy of the data.
Flight SQL and the PostgreSQL protocol would make Varve run tenants' SQL, and an Iceberg export would be a copy outside erasure.

## Splits

A `ScanSplit` names a database, a version and a table, and has its blocks' descriptors with their deletion vectors. It drops the bounds, which take up to 4 KiB, so a block
costs under 64 bytes. It omits the schema, at the price of two small reads for each split. Versions continue when a name is dropped and used again, so a split cannot read another database.
`parseDelimitedFrom` accepted a split that was cut between two fields, which would have lost blocks silently. A test of every prefix found that.

The table's size is unknown while its listing streams. Splits of 64 MB would give 20 million orders (234 MB) to four threads. They therefore grow from 2 to 32 MB, each 1/64 of the bytes before it.

## Speed

`ScanBenchmark` alternates three sources in one Trino. All figures here are from 4 cores of a busy machine, which Trino shared with three nodes and the store, so they are indications.
An attempt on 32 idle cores gave no figure, because each run exceeded its timeout of 150 s and its output was lost.

The first version copied from the decompressed block straight into Trino's arrays, without Arrow vectors, on the thread that runs the split. Medians of three runs, without store latency:

| Query | Varve ms | Parquet on the same store | Parquet on local disk |
|---|---|---|---|
| 20 million orders, `count` of all 9 columns | 1,367 | 1,533 | 1,112 |
| The same with `max` | 1,734 | 1,901 | 1,604 |
| 1 million tickets, `count` of all 42 columns | 1,522 | 1,572 | 1,136 |
| Orders, a sum grouped by two text columns | **1,170** | 511 | 298 |

The worst gap was text with few distinct values. Blocks store it with a dictionary, which the connector expanded, and Trino then hashed each row. Parquet's reader passes the dictionary on.
With that one change here, and the faster decoding of blocks that arrived at the same time, the grouped sum took 703 ms against 740 and 466 (seven runs). Their separate gains were not measured.
After 15 to 35 more runs for the compiler, it took 487 ms against 454 from local disk, and the scan's threads used 472 ms of CPU time against 700.

What stands in the way now, from 807 samples of those threads in that query:

| Share | Work |
|---|---|
| 44% | Trino's aggregation |
| 15% | A `DECIMAL(12,2)`, which is expanded to Arrow's 16 bytes and validated, and then narrowed to 8 |
| 14% | The codes of the two dictionaries, which are decoded to 64 bits and narrowed to 32 |
| 8% | The copy into pages |

So a reader that cost nothing would halve that query. Outside those threads, a scan of some columns takes two requests for each block, and the nodes' CPU time is extra.
A scan of all columns verifies each block's hash over its expanded content, and so keeps no dictionary.

## Names

Trino passes names in lower case, and only a listing of all shards shows whether `acme` and `Acme` both exist. To prefer the exact match would answer a query for `"Acme"` from another tenant's database.
A query that only listed 12,000 databases took 61 ms, so each token's listing is reused for 10 s, and is repeated before a name is reported as absent or ambiguous.

Trino also opens schemas one by one, after it has listed them. JDBC's `getColumns` with a table pattern and no schema took 25 s on 12,000 databases, and is now refused after 100.
With an exact table name, Trino takes an error for an absent table: a limit there returned a partial result and logged 11,907 warnings. That lookup is therefore not limited,
and took 32 s. It is refused only if over 100 of the databases lack the table.

## Holds

A hold for every query would cost two mutations. One that starts after a second leaves short queries free, and an expiry within that second fails the query with a clear error.
A `read` token must not be able to delay an erasure, so a catalog can have a separate token for holds.

## What only a real plugin directory showed

A plugin that is installed in a test's own process shares Trino's class loader. From a directory, every task failed until the plugin had its own copy of Jackson's Blackbird module.
The tests therefore start the server as a process. They use Trino 483, because two libraries of the server of 484 could not be downloaded.

## The comparison with Parquet

[`ScanBenchmark`](../dev/benchmarks.md#trino) runs one Trino on the same rows in Varve and in Parquet. These are medians of three alternating runs, without store latency except in the last row, in which the nodes' caches help. Trino, three nodes and the store shared
4 cores of a busy machine, so the times are indications. The target for a full scan is 1.5 times Parquet's time.

| Query | Varve ms | Parquet ms, on the same store | On local disk |
|---|---|---|---|
| 20 million orders, all 9 columns | 2,022 | 1,900 | 1,628 |
| 1 million tickets with text, all 42 columns | 2,089 | 1,894 | 1,712 |
| Orders, a sum grouped by two columns | 767 | 627 | 458 |
| Tickets, a search in one text column | 806 | 665 | 409 |
| All columns of the orders, with the latency of S3 | 1,393 | 2,826 | 1,394 |

One day of 90 fetches 1.1 times its stored bytes of the orders, and 1.3 times of the tickets (target 2).
