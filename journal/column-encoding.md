# Encoding and fetching columns separately

**Problem.** A typed block was one zstd frame over Arrow buffers. zstd does poorly on string offsets and on small numbers in wide
slots, so tables took up to five times the space of their Parquet export. Every scan, even `count(*)`, fetched whole blocks. The targets were
1.5 times Parquet's size, and little more than one column's bytes for a one-column scan.

| Option | Why not |
|---|---|
| Parquet blocks | The Java writer needs Hadoop's classes on every client and node. Keys replay by content hash, so any change in its output would break replays |
| Arrow's own buffer compression | No dictionaries or deltas, and the content hash would depend on the zstd version |
| A block for each column | Multiplies index entries, and a small append would need several blocks |
| **The same Arrow content, with another compression** | Chosen. Hashes, keys of 0.1.0 and clients that read Arrow are unaffected, and the encodings can change later |

Only the last was built. These are stored megabytes of generated tables, against their Parquet export.

| Table | Parquet | 0.1.0 | Sectioned frame |
|---|---|---|---|
| 3 million orders, 7 columns | 119.4 | 94.1 (0.79x) | 62.2 (0.52x) |
| 1 million rows of 4 categories | 1.8 | 9.2 (5.15x) | 1.6 (0.91x) |
| 1 million sensor readings | 11.7 | 12.0 (1.03x) | 1.5 (0.13x) |
| 500,000 rows with a list and a struct | 5.9 | 7.8 (1.32x) | 3.7 (0.62x) |
| 1 million rows of 10,000 user agents | 9.3 | 19.3 (2.07x) | 8.1 (0.87x) |
| 1 million rows of 5,000 URLs and 300 UUIDs | 4.9 | 20.6 (4.19x) | 5.2 (1.07x) |

The encoder tries each encoding on 4,096 values, because no rule by type fits both random doubles and prices held in doubles.
A dictionary covers one block, while Parquet's covers 122,880 rows. Tables with wide rows and thousands of distinct long strings therefore
lose the most, as the last row shows. Larger blocks would help, but would change the content by which keys replay.

A one-column scan makes two ranged reads for each block: the head, then the column. Each range has a checksum, which the node verifies.
`ColumnStorageTest` counts the store's bytes: under 400 KB for a column of 375 KB of information, and none for `count(*)`. DuckDB asks a
table function for its first column when a query needs none, so that column is now a placeholder.

## The cost

Whole commands on the 3 million orders, with the client on 4 cores of a shared, busy machine, so only an indication. Seconds, in three
alternating runs. The new side also has the node's validation of every block, which was not measured separately. The encoder has since stopped
trying dictionaries that cannot win, which changed none of the sizes and was not timed.

| Command | 0.1.0 | Sectioned frames |
|---|---|---|
| Import Parquet | 1.70, 1.86, 1.34 | 2.69, 2.17, 2.19 |
| Scan 7 columns | 1.08, 1.12, 1.41 | 1.50, 1.36, 1.58 |
| Scan 1 column | 1.24, 1.41, 0.98 | 0.80, 0.67, 0.80 |
| `count(*)` | 0.95, 1.21, 1.01 | 0.63, 0.65, 0.62 |

The store was a local directory, where fewer bytes save no time. Storage is paid for every month and encoding once, so the smaller
form is the default.
