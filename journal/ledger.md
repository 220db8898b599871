# Why the ledger is keyed by issue time

**Problem.** A re-send must find its original outcome after its client, its connection and its leader have
all been replaced. Seven days at 40,000 commits/s are 24 billion outcomes, so they cannot stay in memory, and a
new request must not pay a store read to learn that it is new.

**Options.**

- Sessions with sequence numbers. Compact, but the identity dies with the worker, which is the common failure.
- A bounded cache of random ids. After an eviction, a miss looks like a new request and runs twice.
- Ids that carry their issue time, and a horizon. A miss above the horizon is a proof, and a miss below it
  is known to prove nothing. Files cover ranges of time, so a new id falls outside all but the newest.

**Choice.** The third, with version 7 UUIDs so that any language can make an id. Idempotency keys are a
separate family that is never trimmed, because a re-run of a job has a new request id.

- **Trimming is one log record.** It raises the horizon to just above the newest expired entry, and lookups
  below the horizon never consult the index. Files are dropped later, so no step has to be atomic with the
  root swap. This is why R10 checks the horizon before the entry. The horizon comes from entries and not from
  the leader's clock, so a clock that jumps years ahead does not make all future requests uncertain.
- **Replays wait for the leadership check of R12.** A deposed leader could otherwise replay a refusal of a job
  that has since committed under its successor.
- **A failed keyed request stores its key.** Resolving it by id alone then still reports the job's commit.
- **Log records are index writes, not commands.** Replay has no logic that could differ between releases or
  roles, and a standby keeps segments unparsed until it needs them. The cost is larger records.
- **Decisions restart after a cache miss.** The alternative, prefetching and then rechecking what changed,
  needs a second description of what each operation reads.
