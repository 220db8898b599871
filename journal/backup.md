# Online backup

## Problem

The only consistent copy of a cluster needed every node stopped. While nodes run, a copy of the prefix pairs a root with index files and
segments that the leader has deleted in between. A restored copy also answered "not committed" for requests that had committed after it.

## Options

These were compared by argument. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| How does a snapshot survive reclamation? | A pin in the leader. A dead backup would hold up erasure, and safety would depend on a lease | No pin. Objects are immutable, so a later snapshot reuses all copies so far. An object that two snapshots lack is a loss |
| What is copied for a cluster? | Streams. They mix all shards and are trimmed within seconds | Index files, block objects, and the records after the checkpoint. The registry is read from the copied index files, which no merge deletes |
| What is copied for one database? | The same objects. Packs and index files hold other tenants' data | Pages of its entries with their blocks. A key's hash ends a page, so a change leaves distant pages equal |
| How does a database enter a running cluster? | Replaying its commits, which cannot reproduce commit times, expired gaps or key digests | The leader writes the entries under the new name, with new block locations and log positions |

The open pack is stored inside the shard's snapshot. Under its own key, the next run would reuse the short copy for the finished pack.
A page key ends in its run, because equal content can return, and a late delete must not hit it (R2).

## The change to R8

A missing ledger entry proved that a request never ran. After a restore it does not: the request may have run in the source. Raising the ledger
horizon would be safe, but would discard the outcomes that the backup has, and for one database would affect all tenants of its shard. So
a separate restore horizon turns only a *miss* into an uncertain outcome, and only for the restored data. A later request pays one lookup of a
resident counter. Open transactions are left out of a backup, since their expiry would claim that they never committed.

The horizon compares two clocks, so this is the one place where a wrong clock can give a wrong answer: an id from a clock that is ahead by more
than the outage looks new. The restored data still applies it at most once. Removing that limit needs a cluster id in each request id.

### Three further holes in R8

| Hole | Fix | Rejected |
|---|---|---|
| During a database's restore, the name looked dropped. Commits of the backup were reported as cancelled, refused or undone | The name admits no mutation but pages and a drop, and a lookup says "not found", which is not final. Nothing is recorded, and the client decides by R11 | Recording the restore time with the first page: the later pages' own ids could fall below it, and keys would still be half imported |
| A re-send before the first page is refused, because the database does not exist, and that refusal outlived the restore | A failure that precedes the database's restore time is uncertain | |
| One database is restored without its ledger, so a commit *in* the backup applied twice if its id was dated after the restore. The claim above was wrong for it | The backup lists the database's ids that are dated after its start, and the restore records them as unknown | Raising the restore time to the newest id: one clock that is a year ahead would block the database for a year |

### A lost commit from a clock that is ahead

No stored state knows its id, and its issue time is after the restore. But the id's *age* is a difference of two readings of one clock, in which the error cancels.
Clients therefore send their clock with each mutation and resolve, and the leader subtracts its lead from the issue time (`CallerClock`). That is exact for
the host that made the id, and that host's new ids run at once.

For an id of another host, or a request without the reading, only the id's own lead is known. Treating every such id as uncertain would lock a clock that is 2 s ahead
out of a restored cluster for good. The leader subtracts twice the visible lead, so a clock that is ahead by D is excluded for D after the restore.

What remains cannot be decided: once its issue time has passed, another host that names the id sends the same bytes as for a new id from a correct clock.
Only a limit on the lead in *every* cluster would exclude that. It would refuse saved ids that work today, and each restore would have to wait out the limit.

That list first began at the backup's start by its own host's clock. If that host was ahead and had also made the id, neither the list nor the restore time covered it.
It now begins at the earlier of that time and the shard's latest commit time. The database's own commit time would do, but for a quiet database it would scan days of its
neighbors' ids. Likewise, a cluster's restore time is the later of the restoring host's clock and the store's.

That still assumed that the wrong clock is not a node's. A host that runs both a leader and the command outvotes the store. So no time here is the leader's best estimate any more:
the start of a backup is lowered to its destination's clock, a restore time is the latest of all readings, and a caller's lead is measured against the earliest.
A restore time that is over five minutes late would block the database, so the restore refuses it. A `file://` destination has no clock, and keeps that gap.

### R10 across clusters

A run without a request id carries a log position of the source, which can exceed a fence in the new cluster. A position that the log has not reached now counts
as older than any fence. That leaves a position that the new log passes between the fence and the re-send. An offset on all positions of the shard would close it, but a position
read before that offset is durable would outrank later fences of every tenant. Both clients always send a request id, which the restore time covers.

## A database under its own name

A dropped name could not be restored, because its version numbers and block ids must never get other content. A backup of the same name from
the same cluster has the same content for every number, so only the latest version would go back. The import therefore ends with an ordinary restore
entry, above the last version of the dropped database. It first waits for the release of that database, whose entries have the same keys.

The versions between the backup and the drop are gone, and history, searches by time and expiry all assume that the retained versions are one range
and some tags. So the horizon moves above the gap. Teaching all of them about gaps would keep the untagged history, which `--as` already provides.
Renumbering the versions would also admit a backup of another cluster, but would falsify every stored receipt.

Waiting for the release was not enough. A scan skips pages whose removals are all old enough, which assumes that a key's removal version never decreases. An imported
removal could be lower than the dropped database's, which an older run still held, and a removed block was listed again. The import now waits for the drop's purge.

The removals of a commit that never finished carry the next version, and the restore first skipped that number, which made a gap and expired the whole history.
The import now undoes each such removal as it writes the entry.

## The change to R14

A restored cluster starts at epoch 1 with index files that are named after the source's epochs. The sweeper took those for a successor's files, so
erased values stayed. Starting above the source's epoch would not repair the clusters that 0.2.0 has restored. Instead, the sweeper reads the root
when it lists such a file. A leader writes index files only after a root names it, so if the root still names the sweeper, no successor wrote the
file, and none will reuse its key, which has a random part.

## What failed

Index files were copied after a check of their trailer, which does not cover the pages. One bit that was inverted in transit replaced a valid backup.

One database's blocks were read 64 at a time, which defeated the joining of adjacent reads. In virtual time with 10 to 60 ms a request, 100,000
tiny blocks took 26 s. With all reads of an object issued together, and 16 pages in progress where there were 4, they take under 3 s.

Seals of format version 1 were first read like block objects, whose reader treats a seal as an absent copy. The backup of a migrated store failed.

## Measured

One run on a busy shared machine, so the times are only indications. Three nodes with TLS and 8 shards took 800 commits/s on 200
databases with 5 s of retention, while another database ran imports, deletes and expiries in a loop.

| Step | Result |
|---|---|
| Cluster backup after a kill | Reused 25 objects, copied 96 (88 MB) in 4 s |
| Four further runs | 42 to 96 MB each. The final backup had 156 MB |
| Four backups of the looping database | 8 to 15 MB each, of up to 21 MB |
| Restore of the cluster | 1 s, and `fsck` had no finding in 39,794 blocks |

With 256 shards and the latency of S3, a first backup of 93 MB took 60 s. It copies four shards at a time, so it waits for round trips
and not for bandwidth. The effect on commit latency was not measured.

## Reusing objects without reading them

A later run read every reused object again, so that exit code 0 meant a whole backup. An incremental backup of 4.7 MB read 724 MB, and one of the fleet would read 900 TB.

| Check of a reused object | Verdict |
|---|---|
| Its key is listed | It misses a truncated or replaced object |
| One HEAD each | 225 million requests for the fleet. It stays for adapters whose listing has no token, such as `file://` |
| Its size and token in the listing, against a fingerprint that the previous run recorded | Chosen. 8 bytes for each object. A mismatch costs a full read, so a store that changes its tokens only loses time |

The fingerprint also covers what the source expects of the object, because two copies of a store can give one pack's key to different blocks.
Bytes that change under an equal token are left to `backup verify`. Since 0.6.0 this [needs `--trust-destination`](bugs/bug-backup-reused-corrupted-object.md).

The table has the MB that three successive runs read from both stores, each after 5 MB of changes to a database of 10 GB. Each commit had one block of random bytes and a random idempotency key.
A wrapper counted the bytes of each read on `file://` stores.

| Blocks | Backup of the cluster | Backup of the database | Then `restore --update` |
|---|---|---|---|
| 23,810 of 420 KB | 12, 16, 7 | 24, 39, 26 | 9, 14, 12 |
| 152,588 of 64 KiB | 25, 18, 13 | **93, 83, 87** | 25, 19, 19 |

So the target of 50 MB is missed for one database with that many commits. Its pages are found by a scan of its index entries, about 0.5 KB for each keyed commit: block, manifest, key and ledger entry.
Unchanged pages of manifests could be skipped by version, but that saves only about a quarter. Random keys and removals can change any page of the other families.

## 256 shards

| Cost | Change | Single runs on a busy machine |
|---|---|---|
| Each shard takes dozens of serial round trips, and four or eight ran at once | Up to 64 at once, as the heap allows. One limit on large copies replaces the limit on each shard's bytes | Backup and `fsck` of an empty cluster: from 9 to 10 s, to 2.7 and 2.9 s |
| A stream retains more footers than the 64 MiB cache held, so each shard would read them again | A process that only reads gives that cache an eighth of its heap | Not measured alone |
| Each section of an open pack costs a read: about 40,000 under `fleet` | The snapshot is kept, and its pack is read once the leader has stored it, after all other shards. After 15 s it is read from the segments | Not measured alone |
| `fsck` read blocks in key order, and a pack interleaves databases | It sorts a page's blocks by location, and reads across gaps of 16 KiB | Not measured alone |

A snapshot at a later checkpoint would need no segment at all. It was rejected because a shard's listing must precede its snapshot, so each would wait for two checkpoints.
