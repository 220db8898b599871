# Bounded repacking

## Problem

A pack holds the blocks of all databases of a shard. In release 0.4.0, one released block rewrote its whole object, and the copy mixed the databases again.
Expiring 16 databases of one shard in turn therefore rewrote 7.5 times their bytes. With `--retain 10s` and 5% replacements, repacking added 0.36 store bytes for each payload byte.
By calculation, a pack of 32 blocks that expire one at a time was rewritten about 15 times over, and larger packs would have multiplied that.

## Decision

Three changes apply to different causes.

| Change | Case | Rewritten bytes for each committed one |
|---|---|---|
| Repacking gives each database its own object | 16 databases are expired on request, in turn | **0.94**, from 7.5 |
| A release by a policy waits until half of the object is free, or 23 hours | Policies expire 7 of 16 databases, and then two more | 0 after the first step, and below 0.5 after the second |
| The databases of a shard that have equal retention expire in the same round | One policy expires all 16 | **0** |

`RepackTest` counts these bytes, the first row with blocks of 2 KiB and of 64 KiB.

The design had only the first two. But each database had its own phase within the period of its policy, so the blocks of a pack expired one database at a time, over a tenth of the retention.
The threshold alone would then have copied half of all bytes shortly before they expired (calculated). The phase now depends on the shard, which still spreads the work over the cluster.

**The bound.** If a step has released at least half of its sources' bytes, those pay for the copy, so databases with less than 1 MiB share one object. Otherwise each database gets its own, which no other database's release rewrites.
A step writes at most 64 objects for such small databases, and a later step separates those that still share one. A database that releases one block of its own object each day still rewrites that object daily: the deadline requires it.

**Owners.** The registry records a 21-bit hash of each block's database. It is not in the log's sections, so the one pack that is open at a crash has no owners, like the packs of earlier releases. Their blocks stay mixed.

## R53: a deferred erasure is never complete early

R16 relied on a round in which the queue of objects to repack became empty. A deferred object is not in that queue, so something else must hold its erasures.

| Option | Result |
|---|---|
| Record the waiting databases in the queue's entry, and scan the queue in each round | Not built. A busy shard can defer 100,000 packs in a day |
| Keep each erasure's entry until its objects are gone | Not built. A short retention adds an entry every 15 s for each database, and each round lists them all |
| **One key for each database and object, ordered by the release's position** | The first key of a database gives both its pending position and its earliest deadline, so a round reads one key for each database |

The argument has three steps.

1. The decision that releases a block leaves its object unregistered, or queued, or with a key of that database at the release's position or an earlier one. R16 covers the first two cases.
2. While the key exists, the status reports its position as pending. Only the decision that unregisters the object deletes it.
3. That decision queues a sweep of the object's directory, and keeps an erasure entry at the key's position until that sweep. If the entry is at an earlier stage, it waits for a later sweep anyway.
   If it was at its last stage or gone, the object's upload generation has retired, so the sweep deletes the object (R14).

No step depends on a clock. A wrong one only moves the repacking. Two rule mutations remove steps 2 and 3.

**`erasure --wait` is a read with a hint,** not a mutation. A token that can only read could already wait for an erasure, and must not time out now. The hint costs at most one early repacking of each release, and each poll repeats it.
An explicit expiry also ends the database's deferrals if it expires nothing, because a policy may have expired those versions first.

## The scan of a release

Each release read every index entry of its database. It now passes over a table's remaining live blocks once one of them is in the latest version and newer than the last restore, and over the manifests, offsets and insertions above the horizon.
In `ReleaseCostTest`, releasing one block beside 10,000 live ones in 500 versions took 352 decisions, and takes 32, as in a tiny database.

The removed blocks of retained versions, and the purge, [were bounded later](steady-state.md#work-that-follows-the-change).

## The steady state

`bench steady --nodes 1 --shards 8 --databases 375 --rate 62 --keys 0 --filter-cache-ratio 0 --no-control` gives each shard its usual load. One run of six minutes, on three shared cores, sent **2.18** store bytes for each payload byte, with no failed commit or violation.
It is not comparable with the full-size 2.49 of release 0.4.0, because one lightly loaded node copies and hedges its segments differently.

That run's `store_mib` still rose, from 699 to 1,105. In a shorter run, listings of the cluster's keys found 400 to 560 MiB from the second minute on, without a clear trend, while `store_mib` rose from 594 to 829.
So that figure counts objects outside the cluster's keys, probably the benchmark's own reference writes. A model of one shard in virtual time stayed between 1.3 and 3 MB of packs and uploads while it committed 34 MB.
