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
| Shows an object that this node has just written | An alias, such as a proxy | All if the node lists the zones, or else seal |
| Holds the cluster, without that object | This store is a copy | Read |
| Does not hold the cluster | A move, if the node lists the zones | All, or else read |
| Does not answer | Unknown | Seal if the node lists the zones, or else read |

A seal that is never published is what a crashed candidate leaves, so it loses nothing. An independent review broke the first version twice. It let a node that listed the zones delete a stream of 0.3.0, which has no owner, so the rehearsal of an upgrade still destroyed the log. And it trusted an equal URI, which can resolve to a copy in another environment. Now an equal URI counts as an alias, and an absent `file` path as no answer. A stream is always the node's own if its writer was a verified peer, which covers a rolling upgrade and turning the zonal log off.

After a full stop, the upgrade of a 0.3.0 store and its rehearsal on a copy have identical inputs. So that case needs the operator's `--adopt-zonal-log`. The review also asked that such segments be deleted without it. Both cannot hold, and an incomplete erasure is better than a lost log. A copy with the same URI and the same zones remains undetected.

The suggested owner object in each zone was not used. It would vanish with a zone's data, and would still need the location. Writing a copy's seals to its own main store was rejected too: an alias that is mistaken for a copy would then not stop the real writer.

A node also refuses zones with segments if its main store has never had a stream.

## Test

`ZoneOwnershipTest`, of which two cases of a copy fail under the rule mutation, and `LogStoreCheckTest.refusesZoneWithSegmentsOfAnotherCluster`.

Three cases of `AmbiguousZoneOwnerTest` are expected to fail: a changed address, a stopped upgrade, and a copy with the same URI and zones.

## Cost

Two fields in `ZonesFooter`. A copy cannot lead a shard whose zonal stream is open. A takeover from a node with another URI first makes three store requests, not measured. Segments without a verified owner keep erasures incomplete until the operator adopts them.
