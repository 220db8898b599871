# How leases expire and uploads are reclaimed

**Problem.** A paused leader that resumes sees every lease as overdue. Expiring them would abort live imports.
Granting every transaction a new lease at each takeover would let failovers keep dead ones forever.

## Lease time

Deadlines are on the shard's clock, which each segment stores. It never runs faster than real time, so no
acknowledged lease is cut short. A gap between ticks counts for at most 500 ms, and time with stalled writes for nothing.

- **Grace is a cutoff, not an extension.** For 5 s after a takeover or a stop, only leases that are 5 s overdue expire.
  Moving the deadlines would have cost a write for each transaction, and would add up over failovers.
- **A leader saves the clock at doubling ages**, seven times in its first 32 s. An idle shard writes no segment, so
  leaders with tenures shorter than the lease would each have started from the same time. Saving it periodically
  would make idle shards write forever.
- **An expiry names no lease generation**, unlike in the first design of R13. It reads the deadline in the decision
  that records it, and decisions see all earlier records, so nothing can come between. A deposed leader's expiry
  never enters the log. `LeaseOrderTest` runs all 120 orders of renewal, expiry, commit, abort and takeover, and moves
  a renewal and a commit across the deadline in steps of 9 ms.
- **A renewal does not move the timer.** The timer finds the later deadline when it fires. Otherwise every batch
  would leave a tombstone in the range that the leader scans each second.

Two mistakes in the client:

- It sent no new renewal while three were unanswered. When only replies were lost, re-sends were answered from the
  ledger and extended nothing, and a live owner's lease expired in a test. A new renewal now replaces the oldest.
- After a batch timed out, a commit still succeeded if the batch had arrived, although the caller had been given a
  plain error (P3). The commit is still sent, because only the leader can replay the key, but it now names a journal
  that cannot match.

## Upload generations

A leader hands out only a durable generation, and assumes that its predecessor handed out the current one. It ends a
generation that was used, at most every 30 s, and raises the horizon over it 30 s later. Keyed commits use the same
request to get the log position, so the request says whether it is for an upload: a shard without uploads rotates once
in each tenure. The time of the last rotation is durable, and a leader's first sweep is after a second, so reclamation
continues under tenures of 2 s.

Releasing an object queues one sweep of its directory, shared by all releases within 5 s. The 17 sweeps at doubling
ages belong to the generation, so a thousand aborts do not start a thousand such series.
