# Where a scan's time goes

**Problem.** Summing three columns of 20 million orders took DuckDB 42 ms on local Parquet, Java 495 ms and Python 1,970 ms, on 32 idle cores. The target is 134 ms.

## The limit

The three columns are 40 MB stored and 690 MB as Arrow. On busy cores, DuckDB needs 0.4 to 0.5 CPU seconds to aggregate Arrow batches that are already in memory, and 0.55 for Parquet. So with
a decoder of 0.4 CPU seconds, 32 cores allow about 30 ms. Python's single event loop allows about 130: that is its CPU time for receiving the pages alone.

## Python

| Change | Gain by itself, on four busy cores |
|---|---|
| The view's `LIMIT`, which kept predicates out of the scan, also confined DuckDB to one thread. Each column now depends on a placeholder instead | 489 to about 150 ms for batches in memory. That figure is of an unordered limit, which is as parallel but loses the order of rows |
| Dictionaries stay dictionaries, and short decimals have 64 bits | DuckDB's CPU time: 578 to 481 and then 407 ms |
| **Packed pages.** A node narrows the decoded numbers of several blocks to 0 to 8 bytes, and Python widens them with three Arrow calls. The node neither expands nor compresses | Node CPU time 3,860 to 490 ms, together with the faster loops below. Requests 558 to 93 |
| A pool of four threads decodes, and not a thread for each page | Client CPU time about 1,330 to 1,000 ms |

`UNNEST`, a sample, a positional join and a window were tried as barriers too. The sample and the join ran on one thread, and the others cost a quarter more CPU time. Decoding the stored sections in Python would cost
the node nothing, but would repeat the codec, with ten calls under the GIL for each column of each block. A larger HTTP/2 window and a shorter switch interval of the GIL changed nothing.

## Decoding

A section now decodes to `BufferValues`, which are not yet expanded, and for any subset of its rows. Each loop has one width, and short strings are copied as two words. A filter of single values
passes its matching rows on, so DuckDB gets 108 rows of one buyer, and not 3 million. That query took 123 ms from Java and 155 from Python, and before 246 and 385.

## What stands in the way

Three alternating runs on 32 idle cores, before the pool: the full scan takes **442 ms from Java and 835 from Python**. Neither is short of CPU time.

- **Java.** DuckDB calls the table function for each 2,048 rows, 10,000 times, and its driver attaches the thread to the JVM and detaches it for each call. In a wall-clock profile on four cores, the scanning threads spent 39%
  in those calls' global locks and guard pages, and 41% waiting for decoded blocks, which more cores provide. It needs Java threads that run DuckDB's tasks, through `duckdb_execute_tasks`, which the driver does not bind.
- **Python.** A page takes 9 ms on 32 cores, and under 5 on four. The suspect is the thread for each page, whose memory is mapped and unmapped beside 32 running threads. The pool removes that.
- **Wide rows.** A block has 6,000 rows, so two columns of 2 million rows take 700 reads, and a row of one organization needs all 45 sections of its block decompressed.

The guess that decoding and validation limit Java was wrong: their faster loops gained a tenth, which is within the spread of the earlier runs.

## Lists for Java, and a smaller pool for Python

The table function can return a whole batch as one row of lists, from which the view extracts each value with `UNNEST` and `list_extract`. A column that the query does not use is still not read.
The full scan then needs 558 calls in place of 10,000. In a profile on busy cores, the share of the kernel and the JVM's runtime fell from 49% to 24%, and `list_extract` took 12%.

These are three alternating runs on 32 cores, in ms. The host withheld much CPU time in the first. DuckDB on Parquet took 39 to 54 ms for the full scan in the other two.

| Query | Change | Before | After |
|---|---|---|---|
| Full scan, Java | Lists | 939, 703, 491 | **309, 310, 391** |
| The same on 4 cores | Lists | 1,046, 723, 746 | 967, 851, 768 |
| Wide table, two columns of all rows, Java | Lists | 344, 136, 106 | 345, 147, 146 |
| Wide table, the latest 20 rows, Java | Lists | 342, 119, 97 | 229, 174, 185 |
| Full scan, Python | Two decoder threads in place of four | 1,229, 786, 848 | **832, 532, 537** |
| The same | Eight decoder threads | The same | 1,029, 715, 782 |
| The same | Eight threads of DuckDB in place of 32 | The same | 968, 745, 726 |
| The same | Closing DuckDB in the background | 1,140, 633, 681 | 1,229, 786, 848 |
| Wide table, two columns of all rows, Python | Pages of 12 blocks in place of 32 | 260, 151, 142 | 288, 158, 195 |

The two changes in bold were kept, and lists only for tables of up to 16 columns, none of them nested. That limit lies between the two measured tables, and was not tuned.
Python's variants ran in turn in one process that closed DuckDB in the background, which was then dropped.

**Both still miss the target**, and so does the wide table. The suspicion about Python's thread for each page was wrong: the scan takes about 390 ms on four busy cores, and longer on 32 idle ones.
That fewer decoders are faster points to the hand-over of the GIL after each short Arrow call, but no profile confirms it. One call for each page would need native code.
In Java, dictionaries are still expanded to a string for each row, which DuckDB hashes again.

## Beside Lance and Delta

`python/benchmarks/peers.py` ran once for each format, from Python on 4 cores of a busy machine, so its times are indications. Lance and Delta used the local disk. Each cell has the orders, and then the wide rows.

| Job | Varve | Lance 0.38 | Delta 0.18 |
|---|---|---|---|
| Scan all rows, s | 0.88, 0.23 | 1.6, 0.17 | 0.75, 0.66 |
| One key, s | 0.07, 0.27 | 0.10, 0.30 | 0.14, 1.5 |
| Upsert 1,000 random keys, s | 0.41, 0.27 | 1.6, 0.41 | 24, 26 |
| Its data files, MB | 0.02, 0.22 | 0.18, 0.73 | 574, 607 |
| Its changes, s | 0.70, 1.6. With `delete_columns`: 0.12, 0.13 | | |
| Delete 108 or 398 scattered rows, s | 9.4, 20 | 0.49, 0.14, by marks | 15, 17 |
