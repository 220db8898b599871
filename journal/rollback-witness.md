# Clients witness a rollback

## Problem

After an old copy replaced the store, one running client could get version 3, read version 1, and get version 2 for another job, and `fsck` passed. Five known issues were variants of that.
Each had added a detector to the store's side, and each left a smaller window. No such detector can be complete: a store that has lost its last writes holds what a crash before them leaves. Only a client remembers more.

## Design (R44)

A reply carries a durable log position and the epoch that wrote it. A client sends the latest back. The root lists the last 64 epochs that wrote, each with its random suffix and first position.
A position is present if its epoch is listed and ends at or after it. A rollback shortens the log, and whoever extends it is a new epoch with a new suffix, so the check also holds after the new log has passed the old one.

**No false alarm.** While the store keeps its writes, the log only grows, and a returned position is durable (R3). So it can be absent only from a view that is behind. A leader therefore confirms that it still leads (S6), and a standby or a reader
walks to the end of the log, before either answers. A leader compares with its appended position, because a reader can see a segment before its writer gets the confirmation. An epoch that has left a full history counts as present.
A read fallback may be on an old copy, so the client ignores its verdict.

**One claim stops nothing.** A tenant can forge a position. That costs what a read of the latest version costs, a warning, and a line in the cluster's health.

## Options

| Option | Result |
|---|---|
| The history in the index, written with an epoch's first decision | Built first. A cold reader needed 5 round trips instead of 4, and a takeover waited for an index read, which three tests of leases forbid. It also missed a loss: a new epoch's first position is a pack's registration or a release, which counted as the old epoch's |
| The history in the root | Chosen. Every replica has the root before it applies a section. An entry has about 20 bytes |
| One position for each shard in the client | A delayed reply from after a rollback, with a higher position, would replace the only evidence. The client keeps a position until a later epoch has confirmed it, up to eight |
| Order by epoch number | A restored cluster starts again at epoch 1, and a rollback repeats numbers. The check uses only suffixes and positions |

## Checks

In 30% of its seeds, the simulation ends by returning all stores to an image that it took under load. Any `HISTORY_LOST` before that is a violation in every seed.
Three rule mutations remove the client's positions, the end of an epoch, and the leader's confirmation.

## Size

The witness is about 400 of the lines that [cluster-ids.md](cluster-ids.md) counts, and deletes nothing. A request and a reply each grow by about 20 bytes, and no store request is added.
