# A node on a copy of a bucket joined the original

Found by an independent test of the operator's tools.

## Symptom

The node found the original's nodes in the copied records, received half of the shards, and wrote their commits to the copy. 41 of 128 acknowledged commits were lost.

## Cause

A peer request named only its receiver. Comparing cluster ids would not have helped, because a copy has the same one.

## Fix

R17. A node id is new at each start, so the record of a node on the copy exists only in the copy. `PeerVerifier` therefore refuses a sender without a record in the receiver's store. The other direction needs no check: the original's nodes never learn that id, so they never address it. Gossip comes only from verified nodes, which makes the proof transitive.

The copy's node still finds the original's nodes in its records and roots. It neither forwards to nor reports a node with which no entries were exchanged. Otherwise the copy's clients would commit to the original.

A node of 0.3.0 checks nothing, so a new node introduces itself to one only after that node has found its record and probed it. The first version trusted a record that changed, and an independent review defeated that with a replicated bucket. That weaker test remains for release 0.1.0, which cannot read newer records: without it, `UpgradeTest` left the client of a resumed node without an answer. Requests without a sender are accepted only while a member is of 0.3.0.

Rejected by argument: answering an unknown sender as a wrong receiver. A paused node whose record was deleted would take all its peers for dead.

## Test

`IdentityScenarioTest.nodeOnCopyDoesNotJoinOriginal`, which fails without the checks, and a rule mutation. With the first version on real processes, a copy stayed apart with 0.3.0 on either side. A rolling upgrade of three nodes under clients of both releases had 6,883 commits, of which none failed and the slowest took 346 ms.

`ReplicatedStoreTest` shows, against a stub, that a node on a replica still introduces itself to a node of 0.1.0. That case is expected to fail.

## Cost

Three protocol fields, and one read for an unknown sender. The first upgraded node waits for another's listing, for up to 15 s.
