# Automatic compaction kept a rewrite from finishing

**Found by** an independent test of the commands. A replacement of 17 s had not ended after 18 minutes of steady appends.

**Cause.** Every compaction of the newest small blocks was a conflict, and a conflict discarded all copies.

**Fix.** A rewrite works in segments, which end before small blocks and start at a savepoint. A conflict discards only the segments from the first
that lost a block, and the newest blocks of all tables come last. The proof of row counts still covers the whole commit. The same replacement took 12
s in one run on a shared machine.

**Notes.** The last attempt must still fit between two compactions, which are about 2 s apart. A client that needs longer to list the table and
rewrite its newest blocks fails without effect after 100 attempts.

**Test.** `TableRewriterTest.keepsCopiesOfLargeBlocksWhenCompactionMergesSmallOnes`.

**Cost.** Each segment ends with a block that is not full.
