# An old copy of a root rolled its shard back

**Found by** an independent test of the log. The journal had admitted it.

**Symptom.** A root from before the last checkpoint was put back. The next leader continued from it, three versions went to other commits, and `fsck` passed.

**Cause.** A walker skips trimmed slots because the root covers them (S4), and nothing recorded which root had.

**Fix (S16).** After each confirmed root swap, the leader raises `revisions/<shard>` to that revision. Walks, failovers and the collector read it beside the root. Revisions only increase (R7), and the record follows a
confirmed swap, so a root that is read later and is lower can only be an old copy. If the two parallel reads disagree, the root is read again before it is refused.

The suggested fix was to record the covering roots in each trim. That misses a root of an earlier epoch whose stream has nothing to trim, while the lost commits are in its successor's stream.
It would also add an entry for each shard to an object that every read of the latest version fetches.

Nothing waits for the record, so it lacks the last revision if the leader stops within a read and a write of its swap. [A handover reads it too](bug-handover-accepted-old-root.md).
An old stream record needed no change: its trim position makes deleted slots look lost, so the shard is refused with the key of the first.

**Tests.** `OldCopyTest`. Its two tests of roots fail without the fix. `FsckTest` now expects no finding for a deleted revision record, which stores of earlier releases lack too.

**Cost.** One more read and write for each takeover and checkpoint, and one more parallel read for each walk. The latency was not measured. Release 0.3.0 ignores the new keys.
