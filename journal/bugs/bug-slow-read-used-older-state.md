# A slow read continued on an older state

**Found by** an independent test of the log, on release 0.3.0.

**Symptom.** A store reader, or a node that did not lead the shard, was paused for 46 s inside a listing. It then said that an acknowledged
version did not exist, or listed the databases of the last checkpoint without an error. The regression test shows that a store which is slow for
that long does the same, without a pause.

**Cause.** A replica that is unused for 45 s frees the log after its checkpoint. A listing that skips many entries takes several turns, and only the first
one caught up with the store. A later turn read whatever the replica held, which was then the checkpoint alone.

**Fix.** The replica remembers the highest log position that it has discarded. `LogReplica.readState` catches up first if it is behind that position, so
no caller can see its state move backwards. A walk that ends before that position fails with `CORRUPT_DATA`, because the store has then lost
something that this process has read. Keeping the tail while a read runs would have fixed the listing too, but each new caller would have had to remember it.

**Test.** `SlowReadTest`, which fails without the fix with "has no version 2".

**Cost.** One more walk of the log for a read that takes over 45 s. Not measured.
