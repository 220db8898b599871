# An erasure stayed blocked as long as upserts continued

**Found by** an independent test as a user.

**Symptom.** Beside ten upserts a second into 1.5 million rows, `erasure` named the table in `blocking_tables` after each of six `expire --keep-versions 1`.

**Cause.** The expiry needs a version without a marked row. Each rewrite met new marks, and `MarkedRows.removeAllRows` gave up once a pass no longer halved them.

| Option | Result |
|---|---|
| Ignore the rows that were marked during the command | Only expired versions show them, so the erasure would be false |
| Let the leader rewrite and expire further | It would remove versions that nobody has asked it to |
| Let upserts rewrite their blocks meanwhile | They conflict with each other and with the rewrite, and old clients would not do it |
| Delay the commits that mark rows during the last passes | Chosen. It works for every client |

**Fix.** If marks remain, `removeAllRows` sends `pause_marks`, rewrites the rest and resumes, up to three times. A pause is only in the leader's memory, and ends after 10 s. Appends, deletes and reads continue.

**Tests.** `MarkTest.removalLeavesAVersionWithoutMarksAlthoughAnUpsertRacesWithEachRewrite`, two tests of the pause in `ConcurrentErasureTest`, and the model test.

**Cost.** Upserts wait for the last passes, and then plan again. With eight Python writers on a busy machine, three runs each:

| Rows | Release | `expire` | Slowest upsert | Blocked |
|---|---|---|---|---|
| 300,000 | 0.5.0 | 2.6 to 3.5 s | 1.0 to 1.5 s | 3 of 3 |
| 300,000 | This | 3.3 to 4.7 s | 1.1 to 1.9 s | 0 of 3 |
| 5 million, beside a build | This | 8.5 to 33 s | 3.4 to 5.7 s | 0 of 3 |

If the blocks that they mark during one pass take far longer than 10 s to rewrite, the erasure stays blocked and says so.
An `Erasure` from before the next expiry then completes with that one ([why](bug-later-expiry-failed-erasure.md)).
