# A store declares its cluster and its locations

## The problem

Release 0.4.0 let a node start on any copy of a store, under the original's cluster id. Everything after that had to infer which store it was talking to:
a store id on the wire, aliases of that id, a probe of the owner's URI for each zonal stream, and a deleted `cluster` object as the sign of a move.
Each inference had two histories that it could not tell apart, and eight tests were expected to fail for that reason. Users saw four known issues:

- A zonal log stayed for good after an upgrade or a change of address, unless the nodes ran with an option that was unsafe on a copy.
- A leader without zones reported an erasure although a copy had left segments there.
- A copy over a used store left blocks that no erasure found.
- Running clients failed after all nodes restarted under a new address.

Only the operator knows whether a copy is the cluster's continuation or a rehearsal. So the store now refuses a node until the operator says which.

## The design

| Part | Rule |
|---|---|
| `cluster` holds a `StoreIdentity`: the cluster id, the URIs, a fingerprint, and one random id for each adoption | R42 |
| A node needs the fingerprint, and a recorded URI or one that shows an object just written through its own | R42 |
| `store adopt` keeps the id and retires the old store. `store fork` draws a new id | R42 |
| A zone has an object `owner`, with the cluster id and an adoption id. A stream names its cluster id | R18 |
| After an adoption or a fork, each leader sweeps its shard once, and erasures are incomplete until then | R43 |

**Why R42 can replace the store id of R17.** The store id on the wire told a copy from the original. Now a copy runs only under another cluster id, or after an adoption, which
retires the old store. So the cluster id alone names one store. If the old store does not answer, the adoption needs an option that says so. That store then still loses
its zones, and a client that has used the new store detects it by its log positions. The exception is an exact image under the same URI, which 0.4.0 accepted too.

**Why R18 is as safe as before.** A deletion needed a verified writer, or the owner's URI and fingerprint with the writer's host or its clean stop. The admission has already
checked the URI and the fingerprint, so the cluster id replaces them. The test of the host stays. The zone's owner is a further condition. An adoption writes the record of a clean
stop only for writers whose heartbeat has stopped, so a later image cannot delete the stream of a node that ran during the adoption.

**Ending a stream without a seal** is safe only if its writer never used this main store. That holds for a fork, which is refused at a permitted location and while a node runs, and
for a stream of 0.4.0 whose owner has both another URI and another fingerprint.

The id in the trailers cannot change, because every object has it. So a fork's id is only in `cluster`.

## Options and wrong guesses

| Option | Result |
|---|---|
| Keep the fingerprint of `cluster` | It cannot record its own modification time, and the migration rewrites it. A one-byte object that is written once has the fingerprint instead |
| Refuse every unrecorded URI | Nodes behind different proxies could not start one cluster without an operator. The probe is a proof, and now runs once at start-up |
| An old store of unknown location changes nothing at all in the zones | Unsafe. Release 0.3.0 recorded no owner, so the store may be the original with a paused writer, which only a seal stops. Such a store adds seals, which lose nothing, and writes or deletes nothing else |
| Only the cluster id in a zone's owner | The old store of a move has that id too, and would delete segments that the new one needs. Hence the adoption ids |
| Nodes delete every unknown stream in their own zones | An image on another host would delete the streams that the original has opened since. Only the adoption lists them, and records each as an ended stream, which the collector then deletes. Until then, [erasures wait](bugs/bug-erasure-ignored-segments-of-image.md) |
| Trust any adoption | One mistyped URI would retire the real store and discard its log. The command compares both stores and checks the zones, and needs `--roll-back` for a stale copy |
| Compare only the durable slots in the stream records | An independent test lost commits in three ways: a record that lagged before a crash, a second pass that stopped before the roots, and a block that was never copied. The roots and all keys are now compared |
| Retire the old store in its `cluster` object alone, once its heartbeats have stopped | The same test paused a node during the move. It resumed, and acknowledged commits in the old store. The retirement now seals the streams and marks the roots, as the migration does |
| Fence by a read of `cluster` whenever a node opens a stream | Not built. It adds a round trip to failovers, and a running reader would still answer from the old store. A mark in the root needs no further request, and stops both |
| Only warn if the old store does not answer | A throttled store then left two live clusters with one id. The command now fails by default |
| A retired store can be forked | The fork makes its roots usable, and a node that was still paused then committed there under the old id. The fork is refused |
| Skip the comparison with an old store that has another successor | After an abandoned move, an outdated copy was adopted. Every old store is compared |
| Readers need no check | With the store id gone, a reader with the cluster id answered from a copy. It now needs the fingerprint. It has no URI, so it accepts an exact image |
| Probe another URI with one key | Two lists of a partitioned store can share all servers but one, and the result depended on the key's hash. The probe writes 32 keys for each further server |
| Delete a discarded history's packs | Their names are log positions that this history has yet to reach, so a late delete could remove a real pack (R2). They are emptied by compare-and-swap. Uploads are deleted, after the leader has skipped their generations |
| A new id for an old store is purely random | Its earlier backups would no longer restore under a database's own name. Half of the id is a hash of the other half and of the trailers' id |

## A change of every ETag

A running node compared the ETag of `cluster` each second, and a `file://` store its modification time. Both now compare only what a rewrite keeps: the id in the trailer, and an inode number.

I expected that to be the whole fault, since a failed swap only costs a takeover. `ChangedTokenTest` changes the token of every object under load, and commits stalled past their timeout of 10 s,
because leaders and standbys keep the tokens of roots and stream records. No content repeats (R2), so a swap that fails now reads the object, and continues if it is still the version that it meant to replace.

The detection of a `file://` restore lost one case: a copy that overwrites files in place and changes nothing but their times. That is indistinguishable from `touch`, and a rollback is outside the failure model.

## Listings and deletions that lie

The start-up probe listed its directory and discarded the result. It now requires its own keys in that listing, and their absence after its deletion. A store that omits keys only beyond the first page still passes.

## Three leads

| Lead | Result |
|---|---|
| A move in two passes revives erased objects | Reproduced: the copy kept packs and uploads of a database whose erasure was complete. The sweep removes them, and the erasure reads as incomplete until then. `LeftoverSweepTest.moveInTwoPassesRevivesNoErasedObject` |
| A rehearsal deletes zonal segments once a move has deleted the original's `cluster` | Reproduced on processes of 0.4.0: the rehearsal deleted all 36 keys in the zones, and the moved store could not serve its ten commits. That inference is gone. `ZoneOwnershipTest.rehearsalAfterMoveDeletesNothing` |
| `varve down --dir` on a copy uses the copied process ids | Not reproduced. A process counts only if its command line has a hash of the pid file's real path. `LocalClusterCommandsTest` now checks that on a copy |

## Two later finds

An independent test found both on real processes.

- An adoption compared only keys, so it accepted a copy with a truncated object, and retired the original. It now compares sizes too, which the listings already have.
- A copy from before the upgrade has no identity, so a reader with the cluster id accepted it, and returned an old latest version. The reader now checks the fingerprints that release 0.4.0 recorded.

## Size and checks

The product gained 2744 lines and lost 689, without the store id's removal from the clients. The tests gained 1479 and lost 511. I expected a net deletion. The inferences did go, but the two commands, the
retirement, the sweep and the reading of what 0.4.0 recorded are larger than they were.

Two earlier reproductions start a node on a copy, which is now refused. They pass with a `store fork` after the copy. Stores of 0.3.0 and 0.4.0 with a crashed zonal log were upgraded and rehearsed on processes, and
one of 0.4.0 was moved beside a paused node. The sweep and the comparison have run only on small stores, and nothing has run on a real cloud.
