# One wrong clock made `--as-of` wrong for good

**Found by** an independent test of client histories, with libfaketime, and by reading the manual for `file://`.

**Symptom.** A leader started with a late clock. One automatic compaction got that time and a `TimeReset`, which hid all earlier versions from `--as-of`. On `file://`, every commit of such a leader had a wrong time.

**Cause.** The leader trusted its clock over the store's if the client agreed, and the client was its own process. A worker on the leader's host has the same effect. Without a store clock, a new leader had nothing to compare with.

**Fix.**

- The requests of a compaction give no clock reading: a commit that only rewrites blocks, a transaction's other calls, and a resolve.
- A database records whether two independent clocks agreed on its last commit time. If so, a disputed reading below that time loses to the other one, and writes no reset.
- Without a store clock, the shard stores the confirmed time of its host's boot. That plus the uptime is a third clock for later leaders on the host.

**Tests.** In `WrongClockTest`: `compactionByTheNodeConfirmsNoClock`, `lateClockThatNodeAndClientShareHidesNoEarlierVersion`, `uptimeOutvotesWrongClockOfRestartedLeaderIfStoreHasNoClock` and `previousCommitOutvotesLateLeaderIfStoreHasNoClock`.

**What remains.** On `file://`, if no time was confirmed since the boot, only the leader and the client have a clock. A leader that is an hour ahead then looks exactly like a client that is an hour late, so any rule is wrong for one of them.
`recordsTrueTimeIfFirstLeaderIsAheadAndStoreHasNoClock` is expected to fail. Likewise, a host whose clock is shared by the leader and its worker looks like a wrong store, unless that clock is behind the last commit.
