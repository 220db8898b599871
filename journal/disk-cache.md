# A disk cache for the index

## Problem

Idempotency keys never expire, and a keyed commit must prove that its key is new. That takes a filter probe in each sorted run. At `fleet`'s share the filters grow by 2.2 GB a day,
and the block filters of 900 TB are nine times a default node's share of the heap as well.

With filters of ten times that share, `bench steady` read the store 14 to 16 times for each commit. The p99 of 64 KiB was 421 to 439 ms, and the requests cost 7.4 to 7.9 USD per million commits.
A miss also loaded a whole section footer, which has about 200 KB in a large index.

## Options

Only the last two were built. The others were rejected by calculation.

| Option | Result |
|---|---|
| Smaller filters | A tenth is 2 bits a key, with which a quarter or more of the probes pass. With several runs, most keyed commits still read the store |
| A retention for keys | It changes the promise that a key counts forever |
| Probe a mapped file on the event loop | A page fault blocks the loop, and a damaged byte would hide a key, which commits its job twice |
| More leaders | Each costs log writes, and the filters keep growing |
| **Filters in parts of one page** | A miss loads 16 KiB. The round trip to the store remains |
| **Evicted extents on local disk** | No store request. A node still needs no disk that survives it |

## Decision

`DiskCache` is a ring in a temporary file, which receives what `IndexCache` evicts. A node whose index fits its heap never writes to it. A standby loads the filters that exceed its heap straight into it.

- **It cannot give a wrong answer.** Each read is verified by the checksum that the root or a footer names. A failure, a mismatch or 50 ms of silence becomes a read of the store.
- **It does not weaken erasure.** Pages hold column bounds and messages, so the file is encrypted with a key that exists only in the process, and has no name. Caching only filters would have avoided that, but removals and reads need pages too.
- **It is on by default,** with four times the heap's size and at most a quarter of the free space. A directory in memory turns it off, because it would count against a container's limit.

## Measurements

`bench steady --no-control --keys 2000000 --warmup 25s --duration 24s` ran three times on each build, alternately, on an idle 32-core AMD EPYC machine. The filters had 5 MiB, and each node's index cache 0.28 MiB.
No request failed or was uncertain, and verification found no violation. The second run of the new build had five takeovers, whose cause is unknown.

| Build | p50 ms | p99 ms: 64 KiB | Up to 512 KiB | Larger | Store reads a commit | USD/M | Node µs |
|---|---|---|---|---|---|---|---|
| `03cb2e72` | 215 to 224 | 421 to 439 | 426 to 435 | 617 to 657 | 14.3 to 15.7 | 7.4 to 7.9 | 4,740 to 4,920 |
| `7abd6ef3` | 67 to 69 | 114 to 121 | 115 to 127 | 291 to 301 | 1.1 | 2.1 | 3,750 to 4,000 |

The new build also has [the other changes](steady-state.md) of that time, which can explain at most 0.4 reads a commit. The file stayed in the operating system's page cache, so these runs say nothing about a slow disk.

Those filters are too small to have parts. So a throwaway program also looked up 10,000 new keys in one index of 3.8 million, in 11 runs with 9.6 MB of filters. It used real threads, a memory store and shared cores, and ran three times after a warm-up.

| Cache | Store reads a lookup | CPU µs a lookup |
|---|---|---|
| All filters in the heap | 0.001 to 0.002 | 25 to 38 |
| A tenth of them, without a disk | 5.1 to 5.2 | 50 to 76, without any network |
| A tenth, with the disk | 0.002 | 145 to 230 |

## Limits

- The ring of 16 GiB keeps 8 GiB of filters loaded, which are 3.4 billion keys. Beyond that, keyed commits read parts from the store. `--disk-cache-bytes` raises it, at under 1% of its size in heap.
- A restarted node begins with an empty file.
- Sections of earlier releases keep their whole footers until a merge rewrites them.
