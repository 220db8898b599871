# Moving a tenant, and refreshing a copy

## Problem

A database could be restored only under a name that the cluster had never had, or under its own after a drop. So a move had to stop the tenant for a whole
copy, could not return, and a staging copy could be made once. A copy of 717 MB took 87 s. Nothing stopped the source from acknowledging commits that the copy lacked.

The options below were compared by argument. Only the chosen ones were built.

## R88: which backup may update a copy

Two databases that were once equal can both commit a version 11. An update that compared numbers would give the copy's version 11 other content.

| Identity of a version | Verdict |
|---|---|
| Its commit time, as a restore under the own name uses | Two clusters under one load can commit in the same millisecond, and P2 must not depend on a clock. It stays as a second check, against a store that was copied before 0.5.0 |
| A hash of its manifest | The manifest expires. A tenant that has lived in the new cluster for longer than its retention could never move back |
| A hash chain in the database's entry | It costs every commit, and the backup would still need the link of an expired version |
| Timelines, as in PostgreSQL | Chosen. Only a copy stores anything: the ids of the timelines that made its versions, each with its last version |

A timeline's id is a hash of the cluster id, the name, the first version and the log position of the last import. A drop, a restore from a backup, an update and a fork each change
one of them, so one id denotes one sequence of versions. If the backup lists the copy's timeline with a last version that is not lower, the copy's history is a prefix of the backup's.
A drop keeps these fields, so the rule also admits a dropped name. An unfinished update counts as being at its backup's version, because it has left entries up to there.

A staging copy with commits of its own has no such backup. It is dropped, and the backup is imported with an offset on every version and block id, above the dropped ones.
Importing the old numbers as expired, under one new version, was simpler. But it reuses block ids, so a delayed removal would hit another block, and it loses history and tags.
`Renumbering` finds the fields by name, and a test fails for any 64-bit field that is neither shifted nor known to be something else.

## What an update sends

| Option | Verdict |
|---|---|
| Compare pages by hash, and replace the key ranges that differ | New keys are random, so a few seconds of commits change most pages of the key family. Deleting entries would also break the copy's readers |
| The entries that changed after the copy's version | Chosen. The backup's head has the highest version of each page, so unchanged pages are not read |

The second deletes nothing, so it is right only if the backup still has every removal since the copy's version: its expiry horizon must not be above it. Otherwise the update is refused, and a drop
and a full copy remain. It is refused too if a new tag or restore names a version that the copy has expired by itself. Both are checked before the first change.

Entries above the latest version are invisible, as those of a commit in several steps are. So the copy stays readable, and the steps need no order and run in parallel. A repeated step must not
register a block twice. The leader keeps the blocks that it has, and answers a page with only some of them by asking for its halves. That needed no further request type.

## R89: answers across a move

| Case | Without a rule | Rule |
|---|---|---|
| A re-send reaches the read-only source | A commit that applied would be refused | Read-only is checked in the decision, after the key, the ledger and the transaction have been looked up |
| A key that the source has committed reaches the copy too early | A plain refusal, or "cancelled" from a resolve, for a commit that happened | Until it has the final version, the copy admits neither, and records nothing |
| A bare UUID was refused by the first cluster, and committed by the second | After a move back, the first replays its refusal | The backup's ids replace refusals with "uncertain". Results are kept |
| A keyed run is delayed, its key is resolved in the other cluster, and the tenant arrives | It commits after "cancelled" | A run that began before the update, by the shard clock, is superseded |

A backup is final if its snapshot has the policy `read_only`. Policy and versions are in one log, so no commit follows that snapshot unless an operator ends the policy.

The last update could make the copy writable by itself, which saves a command. But the same command with the wrong endpoint, or on a backup of an archived tenant, would then create a second writable
database. So an update always leaves a copy read-only, and only `--read-write` depends on the final version.
An independent test then repeated the last update after `--read-write`. It made the live tenant read-only again, and deleted its new tags. So a writable database is updated only if a plain restore made it.

Two limits remain. The source cannot know that its tenant lives elsewhere, so its refusal speaks only of its own cluster. And the last rule needs `run_start`, which the libraries send: a keyed HTTP request
without it that is delayed through a whole move can still commit after a resolve in the other cluster. It never applies twice. Since 0.6.0, [fences move too](bugs/bug-move-lost-fences.md).

## Checks

`MoveModelTest` moves a database with random commits, marks, restores, tags and expiries back and forth, kills updates at random steps, and delivers their requests late.
`MoveUnderLoadTest` does it with real processes and the commands of the manual.

That test prints for how long writes were refused, against a target of 10 s. It has twelve workers, one node in each cluster and the `s3` simulator, and starts a JVM for each of the four commands.
Two runs had four CPUs of a shared machine of 32, so they are only indications. A move took 7.6 s at a load average of 59, and 12.8 s at 83.
With each command killed once and repeated, it took 13.9 and 15.1 s. One run on 32 idle cores took 7.2 s, and 11.1 s with the kills. Inside one process on `file://` stores, the last backup and update of a database of 10 GB took about 2 s with 23,810 commits, and 5 to 6 s with 152,588.
