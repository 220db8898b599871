# A small append wrote to the column that took its column's name

**Found by** an independent test of the clients, from the code. If two columns swapped names while an append of one block was in transit, its values
went to the other columns. A plain rename failed such an append in Java, and in Python after an expiry or with a clock that was ahead.

**Cause.** The commit was already guarded by the table's metadata. After that conflict, the client matched its names against the latest schema, because it
could not tell a change during its call from an earlier one.

**Fix.** `get_snapshot` can select a version by its age on the leader. After a conflict, a client asks for the version that is as old as its call, and
takes its names from there. It follows a renamed column. If another column has taken one of the names, it fails without effect. If that version has
expired, the remembered schema stands in for it. Python does the same at a call's first read of the schema.

**Alternatives.** Addressing columns by the remembered stored names, as was suggested, would misplace every append that a long-lived client makes after a swap.
Refusing whenever the remembered schema differs would fail those valid appends. Following the columns through a swap needs a proof that the swap came after the call began. A
client that has sent nothing since sees the same messages in both orders, so only a clock can tell them apart, and a step of the leader's clock would then misplace
values. With the refusal, a wrong clock gives either a refusal or the reading by the current names, which is right for a call that ran after the swap.

**Mistake.** The first version also refused an append whose table had been replaced by one with the same names, which the model test found. A name now counts as taken only if
the table still has the earlier column, renamed or dropped. The model accepts that refusal for the columns that it drops and adds again.

**Review.** An independent review showed on a slow link that the age omits the latency of its own request. The suggestion was to subtract the age at the reply, which would refuse
valid appends that begin just after a swap. The client's clock now decides within that request's duration, and is ignored beyond it. `BatchAppendTest.followsRenameWithinLatencyOfItsReads` shows it.

**Remaining cases.** A second review and the known issues listed more. Each now has a test that failed before its fix.

| The swap was missed | Fix |
|---|---|
| If it restored the remembered schema, so that the commit had no conflict | Each rename raises a count in the metadata |
| Before the first read of a large Java append, an appender, an upserter, a replacer or a transaction's writer | They use the small append's check, `NameResolver` |
| With a client's clock that is ahead or behind | The reply has the leader's time. A client whose clock contradicts it takes the earliest start that is possible |
| With a leader of 0.3.0, which ignores the age | Its reply lacks that time, and the client's clock decides |
| While a small Python append waited for capacity | The time and the cached schema are taken before that wait |

**Why no rule is exact.** Take two runs in which the leader sees the same messages at the same times, and the client has the same readings of its clocks. In the
first, requests take 2 s and replies none, the client's clock is 2 s ahead, and the swap comes 1 s after the call's start. In the second, requests take no time and replies 2 s,
the clock is right, and the swap ended 1 s before the call. The first call means the old names and the second the new ones, but no process can tell the runs apart.
So every rule misplaces the first call or fails the second, and following the columns would misplace the second. That is also why an append in transit is refused and
not redirected. The rule is right whenever the clocks are. Always taking the earliest start would avoid the first error, but refuse plain sequential use on a slow link.

**No fix without a clock.** A new client sends the same first request whether a swap ended just before its call or comes while that request is in transit, and gets the same reply.
The first call must succeed with the new names, or no new client could ever append. So reading the schema before anything else, as was suggested, changes nothing: that read is the request in transit.

**Restores, expiries and steps.** These needed no wrong clock on the client, and are fixed.

| The swap was missed | Fix |
|---|---|
| If a restore brought back the remembered or the original metadata | An append's first commit names the version that it knows, and conflicts with a later restore. A writer that opens skips its check only if the database has no restore |
| If the start's version had expired | The database's entry lists its last eight renames, column drops and restores. If one is newer than the call, the remembered names stand in only if it is the only one since they were read |
| If the leader's clock stepped, or was behind its last commit | A leader dates its own entries of that list by its monotonic clock. The start's version precedes the first entry that is newer than the call |

Assuming the columns' original names after every expiry was tried earlier and undone, because an expiry alone then failed valid appends. The list tells the two apart.
Dating the entries of earlier leaders by the shard clock was rejected: it omits the time without a leader, so an old swap would look recent, as at each opening of a `file://` store. They keep their recorded time, up to the takeover.

**Still open.** In each case the change overlaps the call, and the result is that of an append just after it.

| Case | Why | Expected failure |
|---|---|---|
| The client's clock is ahead by less than a request's latency | The two runs above | `test_start_time_is_not_late_after_slow_request` |
| A new leader's clock is ahead of the one that dated the swap | No monotonic clock spans two leaders, so its offset looks like time without a leader | `refusesAppendDuringSwapAndFailoverToClockThatIsAhead` |
| A node of 0.3.0 takes part | It records no name change, ignores the restore condition, and answers no read with its time | The four cases of `NameSwapTest` with `IfLeaderIgnoresAge` that are marked |
| An append in transit is refused | The two runs above | `appendDuringSwapUsesNamesOfItsStart` |
| An append during several renames and an expiry is refused | No retained version shows that they reused no name | `appendFollowsTwoRenamesAndExpiry` |

**Test.** `NameSwapTest`, `NameChangeTest`, `RunningWriteTest`, `test_schema_changes.py`, `SnapshotTest.selectsVersionByAge` and `reportsTimeOfAge`. The clients' tests simulate
a stepped clock and a leader of 0.3.0 by changing requests and replies.
`changeOfEarlierLeaderPrecedesTakeover` was written with its fix. It fails if `Query.computeDecisionTimeMillis` returns the recorded time without the bound.

**Cost.** The fields `GetSnapshot.as_of_age_ms`, `SnapshotDescriptor.age_time_ms`, `name_changes` and `restore_version`, `Commit.max_restore_version`, `FormatCheck.changes_names` and
`DatabaseEntry.name_changes`, their Java methods, and the metadata key `varve.rename_count`. Each commit rewrites its database's list of up to eight entries of four integers.
An append that finds an unknown schema, and a writer that opens on a table with a changed column or in a database with a restore, make one to four more reads. After a restore, each writer's first
small append is sent twice. With a wrong clock, a valid append is refused for one read's duration after a swap, or with a leader of 0.3.0, for as long as the clock is behind. Speed was not measured.

Release 0.5.0 replaced this with [another design](../column-binding.md).
