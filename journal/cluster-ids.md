# Connections and request ids name their cluster

## Problem

Two known issues had one cause: the system inferred which cluster a caller meant.

- A new client kept whichever cluster answered first, so a reused address could take its commits.
- A restored cluster told an old request id from a new one by comparing its issue time with the time of the restore. Successive patches corrected for the clocks of the caller, the leader, the store and the restoring host.
  An id from a clock that was six minutes ahead still got "cancelled" for a lost commit. Two leads remained: a restore recorded its time before its last writes, and a clock far ahead made every id uncertain.

## Design

The caller states the cluster, in the connection string and in each request id (R8, R17). A restored cluster has a new id, so "this id is from before the restore" is a comparison of two strings.
`BackupClockTest` commits in the source until after the restore's last write, with the restoring clock wrong by up to a year. That covers both leads.

The node that accepts a request makes its own cluster the receiver, and the ledger compares the id with that. The UUID alone stays the ledger's key, so stored entries and digests are unchanged, and both spellings name one mutation.

| Option | Result |
|---|---|
| A hash of the cluster inside the UUID | Rejected by arithmetic. With 32 bits for the hash, 42 random bits remain. A database with 2,000 commits a second would see a collision in about 1% of years |
| Strip the cluster at the node, and store bare UUIDs | Saves 17 bytes in each manifest. But a transaction's id comes back from the node, and would have lost its cluster |
| Wait for the cluster id before making a request id | A future needs its id at once. Instead, an id that the client made gains the cluster at the first reply, before it is sent |
| Let a token stand for the cluster | Copies of a store share their grants |
| Probe every endpoint before the first mutation | A paused member would delay each new client by the probe's timeout. The Java client skips the endpoints that the cluster reports as its members |

## What a bare UUID gets

An unknown bare UUID runs, because refusing it would stop every program that saves one. It cannot be in the restored data: the ledger, or the backup's list and horizon, would have it.
Only "cancelled" could be false, so in a restored database a resolve stores an unknown outcome, which stops the id and is uncertain. No clock ends that state.

A run also carries a log position, which could be the source's. The id's time used to date it. Now a fenced key in a restored database needs evidence that the run began here:
an id that names the cluster, a witnessed position, which every library sends, or the very position that the fence returned.

## What went wrong

- The restore time had also covered the ids below the source's ledger horizon, and those below its own restore horizon. A backup now states both.
- For backups of earlier releases, which state no horizon, I first used the backup's time. An independent test made one with a clock that was a day ahead, and every commit was uncertain for a day.
  Such a backup holds no id that names a cluster, and omits none that is newer than its oldest listed id. Only bare UUIDs wait for its time, and only if it lists none.
- The same test found that a job's uncertain outcome had the id from before the first reply, without the cluster.

The reproduction of a read fallback on another cluster's store now names its cluster, because its client otherwise refuses the first commit.

## Size

Together with the [witness](rollback-witness.md), the change added 1,352 product lines and deleted 865, among them `CallerClock`, `RestoreClock`, `StoreAliases`, the store id, and the clients' node ids.
