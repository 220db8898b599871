# The filesystem adapter swaps with revocable claims

## Problem

POSIX has an atomic create (`link`) but no compare-and-swap. Takeover swaps `root` precisely when the
old leader is dead or paused, possibly in the middle of its own swap of `root`.

## Options

| Option | Objection (from reasoning; only the last was built) |
|---|---|
| `FileLock` around compare and rename | A stopped process keeps the lock and blocks takeover. Closing any descriptor of the file releases the lock for the whole JVM |
| A lock file that expires | Safety would depend on a clock |
| `link` to the next version number | Old versions must stay forever, or a paused writer re-creates one |
| Revocable claims | Overlapping swaps can abort each other |

## Protocol

A swap creates a uniquely named claim directory, deletes every other claim on the key, compares the
token, and renames the new file from inside its claim to the key. If the claim is gone, the rename
fails without effect and the swap starts again after a random delay.

Suppose that B's rename falls between A's comparison and A's rename, and both succeed. Each created
its claim before it scanned for others, and both scans ended before either rename. The later
creator's scan therefore saw the other claim and deleted it, so one rename failed: a contradiction.

A delete takes a claim too, and renames the object into it. A plain `unlink` could fall between a swap's
comparison and its rename. `putIfAbsent` needs no claim, since it never changes an existing key.

Deleting any staging entry only causes a retry. So each store instance empties the staging directory
before its first write, with no need to know which owners are dead.

## Durability

A file is visible before its directory is synced. A hedge that is refused and then reads back its own
bytes treats them as durable, so refused writes and successful reads also sync every directory from
the object up to the root.

## Evidence

`FilesystemProcessRaceTest` stops three racing processes 30 times and requires a swap to succeed each
time. With the revocation removed, it failed with two winners for one token. No test cuts the power.

Sequential 20 KiB operations on ext4, on a busy virtual machine, one run of 1,000 each:

| Operation | p50 ms | p99 ms |
|---|---|---|
| `putIfAbsent` | 1.7 | 3.2 |
| `compareAndSwap` | 2.3 | 4.8 |
| `get` | 0.5 | 1.7 |
