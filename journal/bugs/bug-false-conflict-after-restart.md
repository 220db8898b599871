# A removal or a policy change was refused for a change that preceded it

**Found by** a third independent test of the operator's tools. Both cases came from an earlier fix in this release, and neither had an effect.

**Symptoms.** A policy change that waited for a crashed node got "changed after this call began", 15 s after the last change. A database that a leader of 0.3.0 had restored could not be dropped or expired after the upgrade.

**Causes,** as suggested. R19 believed the shard's clock alone if it showed a difference above 1 s. A call subtracts its whole wait from that clock, which omits the time without a leader, and the unsaved time of an idle one.
And 0.3.0 keeps the backup's `creation_time_us`, which is a reading of another shard's clock.

**Fix.** The leader also reports the lower of its own and the store's time of day, and the call subtracts the same wait from it. A call passes if even that is after the highest reading at the creation.
So one wrong clock can only cause a refusal. A creation time above the shard's present time is ignored.

**Mistake.** The first version reported the node's clock, and compared it with the commit time, which can follow the store's. An independent review showed that a host whose clock was ahead then dropped a new database.

**After a restore,** the upper bound was the restore's one reading plus five minutes. A restore now records its highest reading.

**On a store without a clock,** a creation and a policy change record the shard's downtime, which the host's uptime measures within one boot. A call passes if the downtime since then explains the difference, and the leader's time of day agrees.
Either alone is unsafe: the downtime may follow the read of the position, and the time of day may have stepped.

**Still open** after a reboot, and where the host reports no uptime. Compare two histories in which a call begins at 20 s and reaches a new leader at 30 s. In one, the database was created at 0 s.
In the other, it was created at 25 s by a clock that was 25 s behind, and corrected at the reboot. Every reading is equal, and only the first may be dropped.
A call within about a second of the creation is refused on any store, because clocks count as agreeing within that tolerance.

**Alternatives.** Comparing the creation's age with the call's age on the leader needs no field, but underestimates the call's age after a failover, and could then remove a new database.
Clearing the time in the export would miss the command line of 0.3.0.

**Tests.** `RemovalsTest`, `RemovalClockTest` and `RestoredRemovalTest`. The row "creation time from another shard" fails without the check for a restore by 0.3.0. `callThatWaitsForLeaderAppliesWithoutStoreClock` and
`removalThatWaitsForLeaderAppliesAfterRestore` failed before their fixes. The three operations after a reboot, and a drop just after the creation, are expected to fail.

**Cost.** The fields `LogStatus.time_ms`, `RunStart.time_ms` and `SettingChange.leader_time_ms`, and three stored fields for the restore's reading and the downtime. A caller that omits `time_ms` or `leader_time_ms` can still get the false conflict.
