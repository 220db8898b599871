# A damaged block in a segment stopped checkpoints, even after its drop

**Found by** an independent test of the core.

**Symptom.** One bit of an inline block was inverted in its segment. The next leader never wrote a checkpoint, and dropping the block's database did not help.

**Cause.** A checkpoint first rebuilds the inherited pack from its segments, and verified all blocks, released ones too.

**Fix.** The rebuild skips the verification of released blocks. While the damaged block is referenced, checkpoints still wait, and the node logs the key: trimming the segment
would end the chance to restore it. Either restoring it or releasing the block now resumes them.

**Test.** `LogDamageTest.checkpointsResumeAfterDropOfBlockThatIsDamagedInItsSegment`, which fails without the fix.

**Cost.** None.
