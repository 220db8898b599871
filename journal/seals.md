# Why leaders are fenced by seals

This describes release 0.1.0. Shards now share [one stream for each node](log-streams.md).

**Problem.** A leader can be paused for any time and resume believing that it leads. It must not acknowledge
a commit that its successor does not have.

**Options.**

- A lease. Safety would depend on clocks, and a pause between checking the lease and writing defeats it.
- Reading `root` after each segment write. It is safe, but adds a 25 ms read to each 40 ms commit.
- One sequence of slots for all leaders. Once trimming deletes the slot that fenced the old leader, its
  write succeeds again.
- A directory for each epoch, ended by a seal that is never deleted. It keeps one small object for each
  takeover and adds nothing to a commit.

**Choice.** Seals. Four details differ from the first design:

- **Records follow the blocks in a segment.** With records first, a block's offset depends on the size of
  all records, which is unknown when its commit is decided. That needed either patching at the cut or a
  second lookup on each read. With records last, the offset is known at once, and replay uses a suffix read.
- **Slots are grouped into directories of 1,000.** The adapter contract has no start key for listings, and
  segments with inline blocks stay forever. Finding late writes in a flat directory would list all history.
- **R6 also accepts a checkpoint at or before the walk's start.** A replica walks from the end of what it has
  already validated. That start and every checkpoint lie on the true chain, where order is meaningful, and
  nothing at or after a checkpoint is trimmed. Past the start, only equality counts.
  `FailoverTest.candidateWhoseSealLandsInTrimmedSlotLosesNoCommit` covers the rule.
- **Roots are created with the store.** If a missing root meant an empty shard, then deleting one by mistake
  would let a new leader sweep away every index file.

A candidate that meets another candidate's seal waits four write latencies before it seals the new epoch.
Without the wait, simultaneous candidates would depose each other in turn.
