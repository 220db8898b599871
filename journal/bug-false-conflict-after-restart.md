# A removal or a policy change was refused for a change that preceded it

**Found by** a third independent test of the operator's tools. Both cases came from an earlier fix in this release, and neither had an effect.

**Symptoms.** A policy change that waited for a crashed node got "changed after this call began", 15 s after the last change. A database that a leader of 0.3.0 had restored could not be dropped or expired after the upgrade.

**Causes,** as suggested. R19 believed the shard's clock alone if it showed a difference above 1 s. A call subtracts its whole wait from that clock, which omits the time without a leader, and the unsaved time of an idle one.
And 0.3.0 keeps the backup's `creation_time_us`, which is a reading of another shard's clock.

**Fix.** The leader also reports its time of day, and the call subtracts the same wait from it. A refusal needs the shard's clock and one time of day, the caller's or the leader's. A call that really began over 1 s before the
creation is early by every right clock, so one wrong clock still cannot let it pass. A creation time above the shard's present time is ignored.

**Alternatives.** Comparing the creation's age with the call's age on the leader needs no field, but underestimates the call's age after a failover, and could then remove a new database.
Clearing the time in the export would miss the command line of 0.3.0.

**Tests.** `DelayedRemovalTest.dropThatWaitsForRestartRemovesOlderDatabase`, which fails without the leader's time, and `RemovalsTest`.

**Cost.** The fields `LogStatus.time_ms`, `RunStart.time_ms` and `SettingChange.leader_time_ms`. A caller that omits `time_ms` can still get the false conflict.
