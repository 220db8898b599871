# The speed of import and scan

The target is at most twice the time that DuckDB takes to write or read local Parquet. **Only the import of large CSV files meets it.**

Seconds for whole commands, median (range) of three alternating runs on a quiet 32-core AMD EPYC, JDK 17. Varve is
`up --store-profile none` with fresh nodes. The baseline is a minimal Java program with the same DuckDB 2.0 library. The generated rows
have seven columns, and the scan is `SELECT max(hash(COLUMNS(*)))`.

| Input | Result stream | Table and ranges (chosen) | DuckDB | Ratio |
|---|---|---|---|---|
| CSV, 1,500 rows | 1.30 (1.30-1.49) | 1.36 (1.35-1.48) | 0.38 (0.38-0.48) | 3.6 |
| CSV, 10 million rows, 703 MiB | 13.95 (13.09-15.46) | 4.43 (4.11-4.79) | 3.37 (2.49-4.66) | 1.3 |
| Parquet, 10 million rows, 272 MiB | 6.09 (5.76-9.16) | 3.27 (3.07-4.38) | 1.00 (0.99-1.06) | 3.3 |
| JSON Lines, 500,000 rows, 53 MiB | 3.65 (3.58-3.67) | 3.40 (3.04-3.41) | 0.76 (0.69-0.80) | 4.5 |
| Scan, 1,500 rows | | 1.30 (1.28-1.50) | 0.32 (0.28-0.34) | 4.0 |
| Scan, 10 million rows | | 2.45 (2.09-2.57) | 0.53 (0.53-0.60) | 4.6 |

## What was tried

- The first importer read one ordered result stream. It kept about two cores busy, and neither a 1 GB buffer nor another thread count
  changed that. The driver also replaced any error in a stream with "Invalid result set". Now DuckDB fills a table on up to 16 threads,
  and ranges of row ids convert to Arrow in parallel. The price is temporary disk space for a file that exceeds the memory limit.
  An import of 40 million rows, about 4.5 GB of values, peaked at 3.7 GiB resident with the default heap.
- The driver's jar unpacks a 70 MB library at every start. With the library beside the jar, opening a connection fell from 1,032 to
  234 ms (single runs, load average above 40).
- Transparent huge pages and the parallel collector changed the large scan by less than the variation between runs. The optimizing
  compiler nearly doubled an import's CPU time and saved at most a tenth of its wall time (single run under load).

## What remains

A command costs about 1 s more than the baseline before it reads a row: the argument parser, gRPC, Arrow and Jackson all initialize.
That alone exceeds the target wherever DuckDB needs under a second. In a profile of a large scan, the largest share was waiting for
blocks to arrive and decompress. JSON is tokenized on one thread, because DuckDB's reader rounds long numbers.

## A second measurement and profile

Other generated rows (10 million, 337 MiB of Parquet), three alternating runs at a load average of 28, with no speed change in between:
import took 3.70 s (3.40-3.71) against DuckDB's 1.37 (1.33-1.40), and the scan 2.70 (2.67-2.82) against 0.76 (0.74-0.83).

Single profiled runs show no dominant cost. A small query spends about 0.3 s building picocli's model of all subcommands, 0.1 s
configuring Logback, 0.2 s starting gRPC and 0.1 s initializing Jackson, one after another. The large scan allocates about 3 GB, half
of it to pass strings to DuckDB, and pauses 0.2 s for collections. The optimizing compiler (3.95 s), huge pages (3.04 s) and huge pages
with the parallel collector (3.08 s) were all slower than the default options (2.41-2.54 s).
