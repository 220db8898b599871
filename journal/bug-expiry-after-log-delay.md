# An expiry by age ignored the time that a commit waited for the log

**Found by** an independent test of the core.

**Symptom.** A commit waited through a write outage of 25 s. Just afterwards, `expire --older-than 20s` removed the previous version, which had been the latest a second earlier.

**Cause.** A version's age started when the next commit was decided, and not when it became visible.

**Fix.** When a decision has waited 2 s, the leader logs that period when the wait ends, and before each expiry while it lasts. An expiry whose cutoff is inside such a period uses the period's start, which can only keep more (R15).
The records enter the index at once, so an expiry that is decided during the outage sees them too. Rewriting the manifest of each slow commit was rejected, because it would double the writes of a log that is already slow.

**Still open.** If the leader fails after its late segment has arrived, and before its record has, the successor does not know of the delay. A wait of less than 2 s is not recorded.

**Tests.** Two tests of `DelayedCommitTest` fail without the fix. The third shows the open case.

**Cost.** One index entry for each such period, which is never removed, and at most one small decision every 2 s during it. An expiry can be later by the period's length and 3 s.
