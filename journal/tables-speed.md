# The speed of import and scan

The target is at most twice the time that DuckDB takes to write or read local Parquet. **Large imports meet it. Scans and small
inputs do not.**

`peers/duckdb/compare` times whole processes and checks that both sides return the same sums. The baseline is a minimal Java program with
the same DuckDB library, the same JVM options and its own class archive. Both may use every core. These are seconds, median (range) of
three runs on a quiet 32-core AMD EPYC with JDK 17, each on a new cluster with the `none` store profile. A run scans each of its three
tables once per query, just after the import.

| Rows | Command | Before (one run) | Varve | DuckDB | Ratio |
|---|---|---|---|---|---|
| 10 million | Import CSV (922 MB) | 7.86 | 3.32 (3.24-3.46) | 2.60 (2.47-2.63) | 1.3 |
| 10 million | Import JSON Lines (1,634 MB) | 24.28 | 3.53 (3.25-3.62) | 2.12 (2.08-2.39) | 1.7 |
| 10 million | Import Parquet (398 MB) | 3.32 | 1.65 (1.63-1.80) | 1.02 (0.92-1.06) | 1.6 |
| 10 million | Scan 7 columns | 2.49 | 1.06 (1.00-1.27) | 0.48 (0.45-0.56) | 2.2 |
| 10 million | Scan 1 column | 2.09 | 0.92 (0.88-0.96) | 0.29 (0.26-0.31) | 3.2 |
| 1,500 | Import CSV | 1.34 | 0.71 (0.70-0.72) | 0.34 (0.33-0.36) | 2.1 |
| 1,500 | Import JSON Lines | 1.20 | 0.64 (0.59-0.69) | 0.25 (0.24-0.27) | 2.6 |
| 1,500 | Import Parquet | 1.00 | 0.57 (0.56-0.60) | 0.25 (0.24-0.27) | 2.3 |
| 1,500 | Scan 7 columns | 1.06 | 0.53 (0.50-0.59) | 0.23 (0.21-0.29) | 2.3 |
| 1,500 | Scan 1 column | 1.10 | 0.54 (0.46-0.59) | 0.25 (0.21-0.28) | 2.2 |

After these changes, the 72 data files of vega-datasets gave [the same results as before](tables-design.md), at the latest and at an earlier
version. Of 113 generated variants of a CSV and a JSON Lines file, 11 were refused with a message and none crashed. A check with unusual Parquet files
found an older bug: a column of the null type made every query of its table fail. Such a column now becomes `VARCHAR`.

## Roofline

The 10 million rows are 870 MB as Arrow and 314 MB stored, in 242 blocks.

- **Scan.** Decompression and hashing take 0.7 CPU seconds, and copying to DuckDB's vectors 0.9: 0.05 s on 32 cores. Receiving takes 0.4 CPU
  seconds, or 0.1 s on four connections. The scan phase takes about 0.5 s, of which the first part runs in the interpreter.
- **Parquet import.** zstd takes 1.8 CPU seconds, reading Parquet 1.8, and building blocks 1.7: under 0.2 s on 32 cores. The upload uses one
  connection, which at 1 GB/s needs 0.3 s. The phase takes about 1.1 s.
- **Start-up.** DuckDB alone needs about 0.23 s. A command also loads picocli, gRPC, Arrow and Jackson, about 6,000 classes in all.

## What was tried

The figures below come from a shared machine at load averages of 20 to 60. They are medians of two to five alternating runs unless noted.

### Start-up (a query of 1,500 rows)

| Change | Effect |
|---|---|
| DuckDB's library lies beside its jar, and is not unpacked at every start | Opening a connection 1,032 to 234 ms (single runs) |
| picocli models one subcommand, Logback reads no XML, libraries initialize on other cores, and the class archive is static, because a dynamic one omits picocli's old class files | Together 1.74 to 1.03 s. In a profile, the model of all subcommands took 0.3 s and the XML 0.12 s |
| One or two compiler threads. The main thread spent 8% of its time waking the default number | 1.03 to 0.89 s |
| Four threads load and link the classes of the training run | None, for 0.5 s more CPU time. Removed |

DuckDB's driver spends 0.13 to 0.2 s registering a flight recorder event. It has no option against that, so it runs beside the rest.

### Scan (10 million rows)

| Change | Effect |
|---|---|
| Blocks stay compressed until shortly before use, and decompress into pooled arrays. Strings go to DuckDB concatenated | A quarter fewer profile samples, and **no gain in time**: 2.6 to 2.9 s |
| Four connections, and reused string buffers | 2.9 to 2.2 s (separate runs) |
| Eight connections | None. Removed |
| Allocation buffers of 128 KiB. By default the threads' buffers filled 537 MB before the first block arrived | 2.31 to 2.20 s |
| Transparent huge pages | 2.20 to 1.55 s |
| The parallel collector | 1.55 to 1.41 s |
| The optimizing compiler (before the changes above) | Slower: 2.5 to 3.95 s (single run) |

The wrong guess was that copies were the limit. One network thread was, and then page faults, which are expensive in a virtual machine.
While that thread was the limit, huge pages and the parallel collector had measured as losses. Huge pages with the serial collector made
an import slower (3.2 to 4.9 s), and with the parallel one faster (2.6 s).

### Import (10 million rows)

- The first importer read one ordered result stream, which kept two cores busy: 14 s for CSV. Filling a DuckDB table and converting its
  ranges in parallel took 4.4 s. CSV and Arrow files still go that way, at the price of temporary disk space beyond the memory limit.
- Parquet row groups and JSON chunks are now queried directly, so that reading overlaps the upload. A file with a partition above 128 MiB
  goes through the table. Rows are copied into blocks on the encoding threads. Parquet: 4.0 to 3.4 s (single runs).
- DuckDB's JSON reader rounds numbers, so Jackson still tokenizes, but now in chunks of 8 MiB: 34.7 to 6.1 s (single runs). A closing
  brace, a line break and an opening brace can occur only between top-level objects. After any error the file is read again from its start,
  to name the line. A JSON array is still tokenized on one thread.
- A thread that waits for a streaming result spins while one of DuckDB's workers runs its task: 11% of a JSON import's samples. With
  `threads = 1` each caller runs its own query. Ending the workers then cost 0.34 s, in returning the memory of a pass that measured
  strings. That pass now skips the columns whose size the Parquet footer gives.
- Uploading over four connections gave 2.9 against 3.2 s once, and 4.4 against 4.9 s once, within the variation. Not adopted.

Blocks have the same bytes as before: keyed imports of CSV, JSON Lines and Parquet by the earlier build replay in this one.

## What remains

- **Small inputs** are all start-up, and no single cost is left in it. A resident process or a native image would remove it.
- **A scan of few columns** fetches and verifies whole blocks, whereas DuckDB reads one column chunk. Compressing columns separately
  would save only the decompression, which is not the limit. Fetching less needs blocks of single columns or verified ranges of a block.
  Both change the stored bytes, on which the replay of a keyed import depends.
