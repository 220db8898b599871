# One clock expired versions on a store without a clock

**Found by** an independent test of the operator's tools. The manual had admitted it.

**Symptom.** On a `file://` store with `--retain 1h`, a node that started with its clock two hours ahead deleted versions that were seconds old.

**Cause.** R15 uses the lowest of the clocks that a leader reads. An expiry by policy has no client, and this store has no clock, so there was only one.

**Fix.** If the store has no clock, each manifest records the shard clock, and a policy expires a version only when it is old by that clock too. The shard clock
is derived from monotonic time, continues from leader to leader, and never runs faster than real time, so its age is a lower bound of the true age. Each due pass saves
that clock, because an idle shard would otherwise lose its time at a restart.

A client's clock was considered as the second one, and rejected: with `file://`, clients usually share the node's host. `expire --older-than` is unchanged. Its caller
states the time, and sees what would be removed.

**Test.** `WrongClockTest.policyWaitsForShardClockIfStoreHasNoClock`, which fails without the fix.

**Why downtime cannot count.** Take two runs in which the host restarts: it was off for two hours, or it was off for a second and its clock is two hours ahead. The node reads the same
objects, wall clock and modification times in both, so a rule that expires versions in the first loses them in the second. Only the time within one boot could be proved, from the kernel's boot id and
uptime. That is specific to Linux, and was [built later](bug-downtime-not-counted-on-file-store.md).

**Cost.** On `file://`, time in which no node runs does not count towards a retention, and each manifest has about 7 more bytes. A version that 0.3.0 wrote, or that a restore
of one database copied, has no reading, and [at first](bug-clock-ahead-expired-untimed-versions.md) counted as being as old as its shard.
