# A stalled expiry counts its kept versions from a late position

**Found by** an independent review. It is open, and 0.3.0 has it too. An `expire --keep-versions` whose link stalled from its start removed versions that were committed 3 s later. It kept the newest ones.

**Cause.** `Removals.findLatestVersion` uses only the log position, which such a call reads after the stall.

**Fix.** None was tried before this release. `run_start` could select the version, but a manifest records the shard clock without its stops, and `run_start` includes them.

**Test.** `StalledExpiryTest.expiryOfIsolatedProcessCountsFromVersionAtItsStart` is expected to fail.
