# An expiry by age ignored the time that a commit waited for the log

**Found by** an independent test of the core.

**Symptom.** A commit waited through a write outage of 25 s. Just afterwards, `expire --older-than 20s` removed the previous version, which had been the latest a second earlier.

**Cause.** A version's age started when the next commit was decided, and not when it became visible.

**Fix.** When a decision has waited 2 s, the leader logs that period when the wait ends, and before each expiry while it lasts. An expiry whose cutoff is inside such a period uses the period's start, which can only keep more (R15).
The records enter the index at once, so an expiry that is decided during the outage sees them too. Rewriting the manifest of each slow commit was rejected, because it would double the writes of a log that is already slow.

That left a leader that fails after its late segment has arrived, and before its record has. So each decision now also logs the durable position, up to which all delays are recorded.
A successor dates the decisions above it by its own takeover. The range is one of log positions, because a period of time from a clock that is far ahead would have blocked every later expiry.
A release, and the checkpoint after a commit, save the position, so that the failover of an idle shard postpones nothing. A wait of less than 2 s is not recorded.

**Tests.** Four tests of `DelayedCommitTest` fail without the fixes.

**Cost.** One index entry for each such period, which is never removed, and at most one small decision every 2 s during it. An expiry can be later by the period's length and 3 s.
Each takeover adds one entry too, and a decision up to one counter. The versions that a failed leader replaced last are kept longer by the time until the takeover.
