# The index

## Problem

A commit does about 4 gets and 6 puts, and the index may use 8 us of its 40 us of CPU. A store read takes 25 ms, so a
commit must almost never need one. A shard must hold 100 million entries without holding them on the heap.
core/varve-engine/src/main/protobuf/varve/format/index-format.md has the resulting format.

## Measurements

`IndexBenchmark`, in the engine's test sources, runs commit-like operations on one thread over a memory store: 4 gets,
6 puts, a random idempotency key in every commit, and a scan every 100 commits. It reports thread CPU time, which
includes flushes, merges and key generation, and excludes the garbage collector's threads and any network stack.
The machine was a 32-core AMD EPYC VM with other load, on OpenJDK 17 with G1.

Arguments `2400000 11 3750`, three runs, with the variants running side by side:

| Variant, each building on the previous one | us per commit | Of which flushes and merges |
|---|---|---|
| One arena; merge sort with cached 16-byte key prefixes; every scan sorts all new keys | 12.5, 11.3, 12.1 | 4.7, 3.9, 4.4 |
| Sort by packed key words; a scan sorts only its key group (not measured separately) | 9.0, 8.0, 7.7 | 3.6, 3.2, 3.0 |
| One arena per family (chosen) | 7.9, 7.7, 7.9 | 2.7, 2.6, 2.7 |
| The same code with `-XX:+UseTransparentHugePages` | 7.1, 7.9, 6.0 | 2.5, 3.0, 1.8 |

The wrong guess was that 16 bytes would decide most comparisons. Keys start with a database name and a table name, so
they tied, most comparisons missed the CPU cache in the arena, and sorting took 41% of the profile. The largest
remaining costs are also at memory accesses: hash slots, records and filter bits.

Arguments `25000000 1 3750`: one shard grows to 100 million entries, 25 million of them random keys in one family.
One run, with huge pages and a 512 MiB cache. The heap was 20 GiB because it also held the store.

| Entries | us per commit in the interval | Commits that read the store, so far | GB written so far | Manifest KB |
|---|---|---|---|---|
| 25 million | 8.3 | 0.050% | 10.5 | 25 |
| 50 million | 9.1 | 0.056% | 21.1 | 49 |
| 75 million | 10.1 | 0.060% | 31.8 | 73 |
| 100 million | 16.0 | 0.064% | 49.7 | 97 |

This misses the 8 us target. The last interval includes the merge of the top tier (7.6 us against 4.0), and a test
suite ran beside it. The rate of store reads is what false positives predict: 9e-5 for each run of idempotency keys.

## Decisions

The alternatives in this section were rejected by reasoning and were not built.

**A hash table with deferred sorting, not a skip list.** Commits only get and put, and a skip list would pay a
logarithmic number of cache misses on the event loop for each put. A scan within one database finds that database's
new keys in an array of hashes and sorts only those. Above 256 such keys it extends the family's sorted order, so
scans of a busy database do not sort the same keys repeatedly. Other sorting happens in the flush, off the event loop.

**Tiered merges in steps.** Keys start with the database, so every flush overlaps the whole key space and leveled
merging would rewrite far more. Four runs of similar size merge, about 8 MiB at a time. Each step appends to the output
run and raises the start keys of the inputs in the manifest. Memory is therefore bounded, input files are released
early, and a failover loses one step instead of a whole merge. A large section that overlaps no other input moves
without a store request.

**A Bloom filter for every section.** Without one, a get of a manifest or a block reads a page from every run.
The filter shares an extent with the page index, so a cold get takes two round trips.

**Only small sections share a file.** A small flush is one write. Sharing among large sections would let a section of a
rarely written family retain megabytes of dead data. Small merges still write one file per family.

**An own cache, not Caffeine.** Data that commits need must have priority over scanned data, and a filter that a standby
loaded ahead of use has no access frequency yet. One Caffeine cache has no priorities, and several cannot share free
space. The cache has four partitions with guaranteed shares, each with CLOCK eviction, which is deterministic.

## Tests

`IndexModelTest` compares the index with a `TreeMap` under concurrent flushes, merges, file deletion, failovers and
store faults. It passed 400 seeds (`-Dvarve.index.seeds=400`). With the default 18 it detected each of five injected
bugs: dropping tombstones too early, ignoring a section's start key, skipping pages of tombstones in `scanAbove`,
omitting files in flight from the live set, and not retrying a read of a replaced file.
