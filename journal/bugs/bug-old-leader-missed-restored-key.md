# A leader of 0.3.0 applied a restored key again

**Found by** an independent test of the operator's tools.

**Symptom.** During a rolling upgrade, an upgraded leader restored a database with the keys of a dropped namesake. After a failover to a node of 0.3.0, one of those jobs committed again.

**Cause.** [Only an importing leader of 0.3.0](bug-hashed-key-imported-by-old-leader.md) refused hashed keys. Once stored, that release never looks for them.

**Fix.** While a member is of 0.3.0, a leader sheds a page with a hashed key (`UpgradeGate`). The restore times out with that reason, and continues after the upgrade.
A refusal would be quicker, but an earlier attempt of the page may have applied. A node of 0.3.0 that joins after the restore is a downgrade, which no leader can prevent.

**Test.** `RestoreIntegrityTest.restoreOfHashedKeyWaitsForTheEndOfAnUpgrade` failed without the fix.

**Cost.** During an upgrade, each page is parsed twice.
