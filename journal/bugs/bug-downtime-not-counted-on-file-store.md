# A retention did not count the time in which a file store was closed

**Found by** the fix for [a clock that is ahead](bug-clock-ahead-expired-file-store.md), which caused it. **It stays open across a reboot, and outside Linux.**

**Symptom.** With `--retain 1h` on `file://`, a version was still there after two hours without a node and 15 minutes with one.

**Cause.** Without the store's clock, a version must also be old by the shard clock, which stands still while there is no leader.

**Fix.** The kernel's uptime is a second clock that outlives the process. The shard records its boot id, and how far it and the time of day lead the shard clock. If the boot id is unchanged, the lesser growth of the
two leads is downtime. Each manifest's reading and each retention pass add the total, and measure it first, so no period from before a commit ages that commit.

The uptime alone is not trusted, because a container or a cloned machine can have another one under the same boot id. Both offsets are recorded again whenever either moves by a second, so jumps at different times do not add up.
`System.nanoTime` was rejected: its origin is unspecified, it omits a suspension, and tools that shift a process's time of day shift it too.

**Review.** An independent review moved a store from a time namespace to its host, whose time of day was ahead, and versions expired early: the two uptimes had one boot id and different origins. The namespace's offsets are now part of the
boot id, and an uptime file of another filesystem, as under lxcfs, is ignored. Two cases of `HostUptimeTest` failed without that.

It also showed that a pause of the leader does not count. That stays. A commit gets its reading before its write, so counting a pause or a stall would age it from before it was visible, and a clock that is ahead could then expire
its predecessor at once. A retention is a minimum age, so `DowntimeTest` checks that a pause, a stall and the downtime of a host without uptime only delay an expiry.

The same review stalled a write and then killed its node, so that the stall became downtime and aged that commit. Each increase now leaves its reading, and a commit that was inherited without a record of its durability
ages from the next one (`stallBeforeACrashDoesNotAgeTheStalledCommit`, which failed without that).

**Why a reboot cannot count.** Take a host that was off for two hours, and one that was off for a second and whose clock is then two hours ahead. The node reads the same objects, time of day, boot id and uptime in both.
Nor can the new boot's uptime count: with another boot id, it may be another host that has been up for a year. That downtime only delays an expiry too.

**Tests.** `WrongClockTest.policyCountsDowntimeIfStoreHasNoClock`, whose host now reports an uptime, and three cases of `DowntimeTest` failed without the fix. Four others check that nothing expires early.

**Cost.** Only on a store without a clock: three reads and three `stat` calls under `/proc` and one index lookup for each commit, and for each shard one index entry, plus one for each restart. With a policy, each retention pass reads `/proc` too.
