# Branches

## The problem

A staging copy of 717 MB took 87 s through a backup and a restore, and its name could be used only once. A correction could not be checked
before readers saw it. Three facts constrained a clone: a block's location is relative to its shard, `Relocations` fails on a second
release of a block, and `GarbageScan` judges one database at a time.

## A branch is a database that reads through

| Option | Verdict |
|---|---|
| Copy the index entries, and count references | Linear in the blocks, and every release would pay for the counts |
| Alternate a branch's versions with the parent's in one `Lineage` | Each switch would start a span, and table heads assume one head |
| A field `branch` in each request | A node that ignored it would write to the parent |
| **A database named `PARENT U+001F BRANCH` on the parent's shard, whose lookups continue in the fork version** | Chosen |

The ledger, transactions, tags, holds, restores, expiries, routing and the change feed then work on a branch unchanged.

**R93.** The fork version is in the parent's `DatabaseEntry`, and not a hidden tag. `Retention` reads it without a lookup, no command can delete it, and a
backup of the parent drops it by clearing one field. The branch's creation checks the retention and writes both entries in one decision, so no expiry
can come between. P4 then follows from the rule for tagged versions. The cost is up to 100 numbers in each commit of the parent.

A removal of an inherited block first was to be an entry of `REMOVED_BLOCKS`. That entry holds a location, so the release, `fsck`, the usage counters and
the export would each have needed an exception, and one missed exception frees the parent's block. It is an empty entry of its own family instead.

A branch's ids start at the next multiple of 10^12. If they continued from the parent's, a branch that is created again at a later version would
inherit an id that its predecessor had given to other content, and clients cache blocks by id.

**R95.** A key is looked up in the branch, and then in the parent up to the fork version. That covers exactly the jobs whose effect the fork version can have. We
considered freeing the keys of a dropped branch. A resolve would then report "cancelled" for a commit that happened, so they stay used, as those of a dropped database do.

**R94.** A delete in the parent cannot reach a branch, which may also have copied the row into a block of its own. So a branch with an expired fork version blocks the whole erasure,
and a dropped one counts until its own release and the parent's are erased. Queueing those releases under an earlier log position would have been shorter, but could overwrite
an erasure in progress, so a record of the dropped branch stays until then.

## Publication

| Option | Verdict |
|---|---|
| A client copies the changed rows through the change feed | Merges single rows, but reads and writes all data again, needs the branch's whole history, and would be written twice, for Java and Python. The keys need the leader anyway |
| **The leader turns the difference of blocks into an ordinary commit in steps** | Chosen. One request, so the ledger makes it exactly-once, and R60 finds the conflicts |

The price is that a conflict is one of blocks: a delete on one side conflicts with any change of the same block on the other. Marks of different rows merge. Automatic compaction
skips shared blocks, which would otherwise cause most such conflicts, and would only double their storage.

**R96.** A published block has two entries. A reference count would have to be undone with an abandoned step, also in a database that is dropped meanwhile. A link that names both entries needs no undoing,
because each release checks the other entry itself. Releases are decisions of one log, so exactly one of the two finds the other absent.

**R97.** A branch can have any number of keys, so the steps store them as pending, with the mechanism of a restore from a backup, and the last step writes one completion record. Each step checks that the
parent has not committed those keys. That stays true, because every version first undoes the steps. A job that changes nothing commits its key without a version, so it now undoes them too.

A wrong guess: we first compared the `Insertion` bounds of both sides to find upserts of one new key. Those bounds also cover the other columns, so the rows (9, 'branch') and (9, 'parent') looked disjoint, and the key
was duplicated. A test of the commands found it. A branch now also stores the bounds that each upsert would have replaced.

An independent test found two more. A publication whose changes cancelled out counted as a repetition, and left its keys behind, so the tables that a branch has committed to now decide, and not
their difference. And a job that a truncation on the branch had undone lost that flag, which its carried key now records.

## Figures

One run on three local nodes with the simulated S3, limited to four cores of a machine that ran other work, so these are upper bounds. A Java client loaded a million blocks of 16 bytes in 50 commits, and
then timed each call. `varve bench aged` reports the same operations.

| Operation | Calls | Median | Slowest |
|---|---|---|---|
| Create a branch of a database with one block | 20 | 46 ms | 72 ms |
| The same with a million blocks | 20 | 45 ms | 67 ms |
| The same at an earlier version | 20 | 47 ms | 68 ms |
| Commit one block to the parent; to a branch | 9; 9 | 38 ms; 37 ms | 46 ms; 48 ms |
| List the million blocks in the parent; then in a branch | 1; 1 | 3.5 s; 1.9 s | |
| Publish one block; 20,000 blocks | 9; 1 | 39 ms; 364 ms | 58 ms |
| Drop a branch, which waits for read leases (R34) | 20 | 325 ms | 360 ms |

The command `varve branch create` took 1.0 s there, including the start of its JVM.
