# fsck missed a damaged block that was removed during the check

**Found by** a test of a lead from an independent test of the core. That lead suspected repacking, which hides nothing: a block's entry keeps its original location.

**Symptom.** On a running cluster, `fsck` reported no damage although a block of a retained version was corrupt.

**Cause.** It scanned live and removed blocks in parallel, and continues in a later snapshot when index files are reclaimed. A block that a commit removed meanwhile had left the first scan's
range, and the second scan had already ended.

**Fix.** Removed blocks are scanned after the live ones. A block that a transaction commits during the check can still be skipped, like every other block of a later commit.

**Test.** `FsckTest.reportsDamagedBlockAfterChangeOfSnapshot`, whose case with a removal fails without the fix.

**Cost.** A block can be verified and counted twice. The duration was not measured.
