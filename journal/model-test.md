# One model test of the whole product

**Problem.** Release 0.2.0 lost rows when an expiry met a compaction, and failed queries when a ranged read met a block in the log. Each feature had
tests, and the simulation passed. But it runs no typed tables, and the table tests used rows of a few bytes on an idle node.

| Option | Verdict |
|---|---|
| Add typed tables to the simulation | Not built. The table library blocks its caller and uses real threads, and virtual time would have to emulate DuckDB's |
| Several nodes in one JVM | Not built. It would save the start of each JVM, but a node cannot be killed or paused there |
| **Processes on a local cluster, and lists of rows as the model** | Chosen. A seed costs about 150 CPU seconds, and does not replay its timing |

## The model

Clients bring each mutation to a final outcome, and record it under its version. The commits are executed on the model afterwards, so no client waits
for another. A version that nobody claims must be a compaction, which changes nothing. That also catches a refused or cancelled job that had an effect.

A delete or an upsert may keep rows that were written while it ran, so its effect is not a function of the previous version. Tracking each such row as
"maybe present" through restores and expired versions would have doubled the model. Instead the reported row count selects the version that the
transaction read: the rows that it can have seen only grow with that version, so equal counts mean equal rows.

Reading every version and expiring at any moment exclude each other, because a tag or a transaction that protects the reader also protects the rewrite.
So one database keeps its versions and the other does not. A reader that took every version in turn stayed at the expiry horizon, and finished 17 of 88.
It now jumps to the latest version after a miss, and finishes about half. A loss in a missed version still shows in the next one that is read.

## What it finds

Each fault of 0.2.0 was put back into the build, one at a time.

| Fault | Seeds that failed | Report |
|---|---|---|
| A rewrite keeps the progress of a failed scan, and has no proof of its row counts | 4 of 8 | An upsert "deleted 0 of the 495 rows that it selects" |
| A ranged read builds the key of a log segment itself | 2 of 2 | A read of a block fails with an error that no fault explains |

The load at first ran for a fixed time, and a seed failed if a database had no commit. That happened once, at a load average above 200. The load now
also waits for 50 versions of each database, so a slow machine cannot make a seed trivial either.

In a run of 200 seeds, three failed: a repeated import had "other arguments" than its first run, because a column was widened meanwhile and it converted
its file to the wider type. [Jobs](jobs.md#inputs) has the fix.

The thresholds that are constants of the client, such as the size from which a block has sections or is staged, are not drawn. The sizes of the writes
lie on both sides of them instead.

## Failed backups

The test first allowed a backup to fail under faults, and discarded the reason: 2 of 103 failed. No fault of the test is meant to stop a backup, so a failure is
now a violation, with the command's output. We could not reproduce one: 314 backups in continuous loops succeeded, 130 of them with a checkpoint every 50 ms.
The next run of 200 seeds kept the reasons, and three backups failed: a zone was down, and the others could not decide a slot until the stream's end was published (S10). A backup has since taken a new snapshot in that case
(`SnapshotRetry`). The rates agree, so this probably explains the first two, but their output is lost.

## Seeds during the fixes of 0.4.0

23 seeds ran on one core, in 45 to 401 s each, on three successive builds. No backup failed. Three seeds failed on a new check of appends: "Another column took the name", where the model had reused no name within one table.
They passed once a replaced table no longer counted as taking a name. A seed does not replay its timing, so that is weak evidence.
