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

**Limits.** With a client's clock that is ahead, a change within that latency still counts as earlier than the call. So does a change that restores exactly the remembered schema, because
the commit then has no conflict, and one before the first read of a Java append of several blocks. Each overlaps the call, and the result is that of an append just after it.

**Test.** `RunningWriteTest`, `test_schema_changes.py` and `SnapshotTest.selectsVersionByAge`.

**Cost.** The field `GetSnapshot.as_of_age_ms` and `Database.getSnapshotByAge`. An append that finds an unknown schema makes one or two more reads. A leader of
0.3.0 returns the latest version, so the names decide as before. Speed was not measured.
