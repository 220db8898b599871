# A node on a copy of a bucket deleted the original's zonal log

Found by an independent test of the operator's tools.

## Symptom

The copy's node sealed and collected the streams that the copied records named. The original then had no database. A later test found that a restored cluster in the old zones reported an erasure as complete, while the old cluster's segments held the data.

## Cause

Nothing tied a zonal stream to one main store.

## Fix

R18. A copy of a stopped cluster equals the original in every byte, so only its location can tell. Each stream now records the URI of its main store. A node with another URI reads that store, in `ZoneOwnership`:

| The recorded URI | Conclusion | Access |
|---|---|---|
| Shows an object that this node has just written | An alias, such as a proxy | All |
| Holds the cluster, without that object | This store is a copy | Read |
| Does not hold the cluster | A move, if the node lists the zones | All, or else read |
| Does not answer | Unknown | Seal if the node lists the zones, or else read |

A seal that is never published is what a crashed candidate leaves, so it loses nothing. A stream of 0.3.0 has no owner: any node may seal it, and only one that lists its zones deletes there. A copy of such a store with the same `--log-store` cannot be recognized.

The suggested owner object in each zone was not used. It would vanish with a zone's data, and would still need the location. Writing a copy's seals to its own main store was rejected too: an alias that is mistaken for a copy would then not stop the real writer.

A node also refuses zones with segments if its main store has never had a stream.

## Test

`ZoneOwnershipTest`, whose two cases of a copy fail under the rule mutation, and `LogStoreCheckTest.refusesZoneWithSegmentsOfAnotherCluster`.

## Cost

One field in `ZonesFooter`. A copy cannot lead a shard whose zonal stream is open. A takeover from a node with another URI first makes three store requests, not measured. If a moved store's old bucket is deleted at once, its old segments stay in the zones and keep erasures incomplete.
