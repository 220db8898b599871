# A removal or a policy change was refused for a change that preceded it

**Found by** a third independent test of the operator's tools. Both cases came from an earlier fix in this release, and neither had an effect.

**Symptoms.** A policy change that waited for a crashed node got "changed after this call began", 15 s after the last change. A database that a leader of 0.3.0 had restored could not be dropped or expired after the upgrade.

**Causes,** as suggested. R19 believed the shard's clock alone if it showed a difference above 1 s. A call subtracts its whole wait from that clock, which omits the time without a leader, and the unsaved time of an idle one.
And 0.3.0 keeps the backup's `creation_time_us`, which is a reading of another shard's clock.

**Fix.** The leader also reports the lower of its own and the store's time of day, and the call subtracts the same wait from it. A call passes if even that is after the highest reading at the creation.
So one wrong clock can only cause a refusal. A creation time above the shard's present time is ignored.

**Mistake.** The first version reported the node's clock, and compared it with the commit time, which can follow the store's. An independent review showed that a host whose clock was ahead then dropped a new database.

**Still open** on a store without a clock. There, a wait for a leader and a forward jump of the host's clock give the same readings, so the leader reports no time and refuses.

**Alternatives.** Comparing the creation's age with the call's age on the leader needs no field, but underestimates the call's age after a failover, and could then remove a new database.
Clearing the time in the export would miss the command line of 0.3.0.

**Tests.** `RemovalsTest` and `RemovalClockTest`. Two cases of the latter fail with the node's clock alone, and the one without a store clock is expected to fail.

**Cost.** The fields `LogStatus.time_ms`, `RunStart.time_ms` and `SettingChange.leader_time_ms`. A caller that omits `time_ms` can still get the false conflict, and so can a call within five minutes of a restore.
