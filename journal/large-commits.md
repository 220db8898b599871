# Why a large commit runs in steps

**Problem.** Committing a transaction turns its journal into block entries. For 100,000 blocks, one decision
occupies the shard's event loop and then writes one segment of more than 10 MB, behind which every other database's
commit waits (R3).

**Options.**

- One decision. Measured below.
- A block-index entry that points at the journal. The commit would cost nothing, but every scan, removal, expiry
  and check would need a second representation of a block. Not built.
- Publish first and copy afterwards. Until the copy ends, a reader without a leader would need that second
  representation too (P5). Not built.
- Write the entries while staging. Block ids must increase with versions, and the version is unknown until the commit.
- Copy in steps under a durable lock on the database. A new leader would have to finish the commit, and `resolve`
  would have to wait for it.
- Copy in steps without a lock. Each step writes entries for the next version, which no reader can select, and
  notes their ranges in the database's entry. Any other new version deletes those entries first.

**Choice.** The last. Only the final step has an outcome, so the ledger, fences, abort and expiry need no new case.
The leader queues the database's other commits in memory meanwhile, only so that the large one finishes.

`varve bench import --batches 100 --batch-blocks 1000 --batch-size 100000 --shards 1 --rate 1000`, `s3` profile, one run
each on a busy 32-core machine (load average 87 and 111). The first row is the same code with `STEP_BYTES` at 1 GiB.

| | Commit | Slowest other commit meanwhile | Others' p99 before, during the import |
|---|---|---|---|
| One decision | 541 ms | 525 ms | 83 ms, 516 ms |
| 128 KiB every 10 ms | 724 ms | 111 ms | 90 ms, 99 ms |

Removals, the commit's own blocks and the undo of an abandoned commit [later got steps too](isolation.md#commits-of-many-blocks).
A rollback is still one decision, and was not measured at its limit of 100,000 batches.

## The digest

A key's content digest first hashed all block hashes in one pass. A staged commit does not carry them, and a
re-run must be compared without a journal. Each table's digest is now a chain, `hash(digest, block hash)`. The
commit carries the chain's value, a plain commit computes the same one, and the steps verify it against the journal.
As a result, a re-run of a committed job only hashes its input and uploads nothing.

## Cost of a batch

`TransactionTest` stages 5,000 batches one at a time, and counts the leader's and the uploader's store traffic.

| For each batch, in each thousand | 1st | 2nd | 3rd | 4th | 5th |
|---|---|---|---|---|---|
| Requests, with hedges | 3.16 | 3.19 | 3.20 | 3.23 | 3.20 |
| Bytes outside index files | 1,067 | 1,077 | 1,078 | 1,080 | 1,078 |
| Bytes of index files | 1,200 | 2,715 | 3,493 | 3,304 | 3,853 |

The test first required the total bytes to stay within 1.2 times, and failed at 2.9 times. That guess was wrong: an
empty index merges nothing, and each new tier rewrites an entry once more. The growth is logarithmic in the size of
the shard's index, applies to any mutation, and is 0.1% of a 4 MB batch.
