# The Spark source and sink

## Many tasks, one version

A transaction's journal had to hold exactly the batches 0 to N - 1 of one owner. Spark's tasks run in other processes, fail halfway, and run twice at once, and only the driver learns which attempt counts.

| Option | Why not |
|---|---|
| Tasks send their rows to the driver | One process's link and heap limit every write |
| The driver hands out batch indexes | A failed attempt's batches stay in the journal, and a commit cannot omit them |
| One transaction for each task, and a commit that names them all | The driver renews thousands of leases, and one decision must close thousands of transactions |
| Tasks commit to a hidden table, which the driver then moves | A version for each task, and a failed job has an effect |
| **A writer id in each batch** | Chosen |

Each attempt stages under the owner's handle with an id of its own. The driver then sends one rollback that names the writers to keep. That releases the others' objects, and its sequence fences every attempt that still runs.
The commit is unchanged: it names the batch count and the digest of the blocks, so a missing or stray batch refuses it. No rule was added, because R13 covers a rollback. The id starts with the partition, so rows keep their order.

The rollback could be skipped when no attempt has failed, which would save one of four serial writes. It is not, because the driver cannot know that no other attempt has staged a batch. A write of one row takes 0.27 to 0.41 s on the simulated S3.

My first version of the commit's loop looked for a next batch before it ended a full step. That loaded one more index page in the first step, and a small commit overtook the large one in `TransactionTest`.

An idempotency key cannot compare blocks, because a second run cuts other partitions. It compares the row count and the sum of the rows' hashes, which is computed only with a key.

## Streams

The sink's offset counts epochs, and is named after the query's id. A name that the user chooses would skip the first epochs of a new checkpoint without an error. The usual check, "skip an epoch at or below the stored one", also hides a checkpoint that was
rolled back and a database that was restored, so only the last epoch may be repeated, and anything else fails. Without the last file of `offsets/`, as in a copy that is one epoch old, Spark gives that epoch other input. A second offset holds the sum of the hashes of the epoch's rows to detect this.
It first held the row count, which let other input of the same size be skipped. The price is that a query which is not deterministic, as with `uuid()`, now fails when it repeats an epoch. The sink cannot tell the two cases apart,
and only one of them is safe to skip. Such a query has another sum in each attempt, so the user confirms the skip by setting the offset to zero.

Spark asks for a source's schema before it says whether the read is a stream. So `_change` needs an option, and a stream without it fails at the first delete, instead of returning deletes as rows.

A source that started a batch for every version would never rest if its sink is in the same database. So only a change of its table starts one. Each offset also records the unchanged versions before it, which may then expire.
An idle source asked for the latest version every 10 ms, at a cost of 0.1 node cores; it now waits 200 ms.

## What a real Spark showed

| Finding | Change |
|---|---|
| zstd's native functions cannot be relocated, and Spark's older library lacks two methods that blocks above 4 MiB used | `BlockCodec` uses methods that both have. `ShadedJarTest` links each call against Spark's jar |
| 32 tasks in Spark's default heap of 1 GB ran out of memory, because each scan prefetched a 32nd of the heap | The scans of splits share an eighth of it |
| No sink accepts `CalendarIntervalType`, so a table with an `INTERVAL` could not be copied | It is read as text |
| Speculation needs two host names, which `local-cluster` lacks | The test runs workers as `127.0.0.1` and `localhost` |

Two more were avoided by reading Spark's interfaces. Task results can travel with Kryo, so they are bytes. The older filter interface passes `java.sql.Timestamp`, which depends on the time zone and the calendar, so the connector uses the newer one.

## Speed

The comparison is [below](#the-comparison-with-parquet). All figures here are from 4 cores of a busy machine, and from single runs of 3 to 5 repetitions. `generate_events.py` writes the wide data set.

The first version already met both targets, because Spark reads the decoded Arrow vectors in place. The slowest case is the wide text. A full scan of a set like it cost 5.7 CPU seconds in Spark's process, against 9.3 for Parquet.
By a profile, about 1.5 of those are the connector's, and the rest mostly the query's hash of each value. With a block cache of a quarter of the table, the node added 0.85 and the store 0.37, and the scan took 2.3 s instead of 2.0.

| Change | Gain by itself |
|---|---|
| Integers and decimals of one scale convert without a `BigDecimal` | Writing 10 million rows of three narrower columns: 1.8 to 2.0 s before, and 1.05 to 1.2 s after, as without a conversion. Reads of widened columns use the same code |
| Validating UTF-8 for a whole buffer instead of each value, which is about half of the connector's time on this data | Not made. A microbenchmark gave 0.73 ns a byte now, 0.39 to 0.46 for the buffer, and 0.28 with a state table. That is at most 2% of the scan |

What stands in the way now is latency, not CPU time:

| Case | Measured on the simulated S3 | Cause |
|---|---|---|
| An epoch of 1,000 rows | 290 to 310 ms in the sink | The begin, the staging, the rollback and the commit are serial writes |
| 200 tasks of 1,000 rows on 4 cores | 4.8 to 5.0 s | Each task holds its core until its block is durable |
| A stream that catches up | 16,000 appends a second, but 90 upserts | The driver plans each upsert's version in turn, and its 10 deleted rows were in 10 blocks |

The tests other than `FaultTest` also passed once on Spark 4.0.1 and 4.3.0.

## The comparison with Parquet

`connectors/spark/benchmark.py` runs one Spark on the same rows in Varve, on the simulated S3, and in Parquet with zstd, on local disk. These are the ranges of three alternating runs after two warm-ups, so both sides read from their caches.
Spark, one node and the store shared 4 cores of a busy machine, so the times are indications. The target for a full scan is 1.5 times Parquet's time.

| Seconds | 20 million orders: Varve | Parquet | 1.6 million events of 40 columns: Varve | Parquet |
|---|---|---|---|---|
| All columns | 2.7 to 2.9 | 3.3 to 4.4 | 2.6 to 3.1 | 2.8 to 3.6 |
| Two columns | 0.65 to 0.85 | 1.0 to 1.2 | 0.45 to 0.59 | 0.41 to 0.54 |
| One day | 0.22 to 0.26 | 1.5 to 1.9 | 0.46 to 0.50 | 0.77 to 0.89 |
| Copy the Parquet files | 9.9 to 10.8 | 15.8 to 16.8 | 8.9 to 9.1 | 9.3 to 10.0 |

One day of 90 orders fetches 1.13 times its share of the table's bytes (target 2).
