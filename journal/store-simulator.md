# Keeping the store simulator out of the measurements

Commit latency is judged against one store write of about 40 ms, at up to 2 GB/s. Any delay that the
simulator adds would be attributed to Varve, so it records how late each response is. All figures are
single runs on a shared 32-core VM; dev/store-simulator.md has the table.

## Chosen by reasoning, without measuring an alternative

- Timer threads are separate from the event loops, because an NIO selector's timeout is in milliseconds.
- A body is hashed and copied into slabs as it arrives, and a get sends a view of the slabs. No large
  object is aggregated, and none is on the heap.
- The ETag is komihash, because MD5 is too slow for the target bandwidth. A CRC was rejected: all bodies
  that end in their own CRC have the same CRC, so a stale compare-and-swap could succeed.
- On disk, one thread executes a batch, syncs and then replies. Reads join the batch, so none can
  return a write that a power loss would undo. The tests cover SIGKILL and torn tails, not a real power cut.

## Page faults

Puts of 1 MiB to new keys, about 16 GB a run, in the order run:

| Variant | GB/s | Overhead p99 ms |
|---|---|---|
| Background threads touch 1 GiB ahead | 1.5 | 16 |
| All memory touched before the start | 2.3 | 4.6 |
| Background threads, with transparent huge pages for `malloc` | 2.4 | 2.5 |
| Background threads, again | 2.4 | 0.75 |

The first and last rows are the same code. The likely difference is that the hypervisor had not yet backed
the pages in the first run; other load varied too. Huge pages showed no gain and are not used. Touching
ahead cannot help when demand exceeds the rate of page faults, so `--preallocate-mib` exists as well.

## Compaction steps

The first version scanned three bytes for each byte that clients had written, to bound garbage under any
load. That assumed a constant cost per byte. With 64 KiB overwrites and an oldest file of live 4 KiB
objects, it served 600 requests/s with an overhead p50 of 166 ms. Steps of 2 ms served 2,100/s at 24 ms.
The price is that garbage can grow while the disk is saturated: the directory reached 2.1 GB for 0.9 GB of
objects, and was 1.2 GB eight seconds after the load ended.
