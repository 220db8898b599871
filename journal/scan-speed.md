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
