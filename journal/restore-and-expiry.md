# Restore by lineage, and expiry without reference counts

**Problem.** A restore must copy no data and must not stall the shard. Expiry must free bytes, including inline
blocks in segments that several databases share, without weakening P4 or adding work to ordinary commits.

## Restore

- Write a new block entry for each restored block. This was the first plan. Entries take about 80 bytes (4.0 MB
  of index for 50,000 blocks), so a large restore needs many steps, during which the database's commits wait.
  Blocks get new ids, and one stored block gets several entries, which needs reference counts. Not built.
- Record only the source version. The history becomes a tree, and a version consists of the changes along its
  path to the root, which is a short list of version spans. Table heads older than the restore are derived again
  at their next commit. Restoring 50,000 blocks writes one segment of 243 bytes.

The second was chosen. Block ids survive, so `diff` is a merge of two id lists, and each stored block has exactly
one entry, so a released flag replaces a reference count. The price: a read of a database scans its restore
records and seeks once for each span, a restore's manifest lists no table changes, and a restore conflicts with
every "tables unchanged" precondition. A database that was never restored reads no restore record.

## Expiry

Within one span a block never comes back once it is removed or truncated. So an entry is needed exactly if it is
in the first retained version after it was written, or in the first one after some later restore. Every future
version derives from a retained one, so the answer "not needed" is final (R14). Removals, truncations, dropped
tables, abandoned branches and dropped databases all fall under this one test. Following the expired manifests
instead would avoid scanning live entries, but needs a separate case for each of those and for deleted tags. The
cost of the choice is that each expiry scans all block entries of its database.

Returning the nearest older tagged version for `--as-of` would be a wrong answer. The manifest after each tagged
version is therefore kept, unreadable, for its time.

## Repacking

Nothing maps an object to the entries that refer to it, and such a map would cost every commit an index entry.
A repacked block keeps its original location in its entry, and a relocation maps that to the current one. The
new object records the relocation keys, so a second repacking replaces the relocation and builds no chain.

The block checksums are in the block entries, so the first design would have copied unverified bytes: one corrupt
read would have become permanent when the source was deleted. An object's entry now has the sum of its blocks'
checksums, which commits compute anyway.

A node that found an object gone used to ask the leader again. A deposed leader would repeat the old location,
so the second lookup now reads the store.

Tiered merges start only when runs accumulate, so deleting entries first makes an index larger: dropping 50,000
blocks took it from 4.0 MB to 5.1 MB. A family is now merged whole once an eighth of it is deleted, which left
0.13 MB after 90 s of virtual time at default settings. The largest segment of that release had 37 KB.

## fsck beside running leaders

A snapshot's objects can be reclaimed while it is checked. A leader deletes only after the cause is durable, so a
failed read is damage exactly if a state read afterwards still has the reference. No lock or age threshold is needed.

The first version read each block alone, and waited for each batch of 128. Neighbouring blocks now share a read,
and 64 reads a shard stay in flight. For 16,094 blocks of 4 KiB on 4 shards with the `s3` profile, alternating runs
took 15.6, 14.8 and 13.9 s before, and 8.4, 6.2 and 7.0 s after, including JVM start, at a load average near 100.

## Checks

On three node processes with default timers, dropping 7 of 13 databases that shared segments took the store from
138 MB in 6,575 objects to 77 MB in 1,979 within 75 s. The remaining blocks have 66 MB. `fsck` ran throughout and
found nothing.

Of eight faults inserted into this code, `HistoryModelTest` detected six with its default seeds. One survivor made
`fsck` skip the confirmation of a failed read: random checks rarely overlap a deletion, so `FsckTest` now forces
that order. The other removes the wait for the open segment, without which a step fails with no effect and is retried.
