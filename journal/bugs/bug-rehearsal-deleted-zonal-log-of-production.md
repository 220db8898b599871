# The adoption of a rehearsal deleted the zonal log of production

An independent test of the operator's tools followed the advice in the log of an [upgraded copy](bug-upgraded-copy-kept-cluster-id.md), and ran `store adopt` on it.
Its node deleted the open stream of production, which lost the commits since its last checkpoint at its next crash.

The copy passed for the original, which disabled both guards. The adoption counted as in place, and probed no other store. The upgrade had recorded production's stream as discarded, so the zones showed nothing unknown.

The first adoption of a store that may be a copy now checks every store that 0.4.0 recorded, even if 0.5.0 let the copy keep its id. A stream that an upgrade has recorded
needs `--roll-back` like any other unknown one, until an adoption has released it.

`LegacyCopyTest.usedCopyCannotBeAdoptedWhileTheOriginalRuns` and `streamsThatTheUpgradeRegisteredAreDiscardedOnlyByARollback` show the two guards.
`LeftoverSweepTest.erasureAfterUpgradeWaitsForSegmentsOfAnotherCopy` adopted without the option, and now first expects the refusal.
