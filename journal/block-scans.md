# Scanning blocks at 1 GB/s

**Problem.** A cold scan reached 0.7 to 0.8 GB/s of stored bytes, and a cached one about 1 GB/s. The store was not the limit.

Figures are GB/s of stored bytes from `bin/varve bench read --scan-mib 1536` on an idle 32-core machine, as median (range) of
three runs. Only the first two rows alternated, and the last had a longer warm-up and other changes of the same day.

| Design | Cold, 64 KiB | Cold, 4 MiB | Cached, 64 KiB | Cached, 4 MiB |
|---|---|---|---|---|
| One connection, a window of 256 MiB | 0.73 (0.34-0.76) | 0.78 (0.78-0.81) | 0.84 (0.81-0.89) | 1.05 (0.73-1.13) |
| Four connections, and prefetched listing pages | 0.87 (0.86-1.05) | 0.98 (0.94-1.00) | 2.32 (1.98-2.73) | 1.34 (1.26-1.46) |
| Also a window of 512 MiB, and joined ranges | 1.14 (1.06-1.22) | 1.43 (1.34-1.58) | 2.64 (2.28-2.93) | 2.06 (1.91-2.07) |

- **Connections.** In a profile, the client's one network thread was busy for the whole scan. A client now spreads block reads
  over four connections, but only beyond eight pending reads, so that 10,000 quiet clients open no more than before.
- **Window.** A scan returns blocks in order, so its rate is the window divided by the slowest read in it. The slowest of 64 reads of
  4 MiB takes about 250 ms (calculated), which limits 256 MiB to 1 GB/s. The window remains at most a sixteenth of the heap.
- **Joined ranges.** 1 GB/s of 64 KiB blocks is 15,000 store reads a second, above the 5,500 that Amazon S3 documents for a prefix. Beyond eight
  reads in progress, a node collects reads for 2 ms and joins those that are adjacent in one object, up to 1 MiB. A checksum
  failure makes it read each block alone, so damage does not spread to a block's neighbors.

The last two changes were measured together. Blocks of 4 MiB are never joined, so joining has no part in that column's gain.
