# A redacted block could be reported as corrupt

**Found by** a review of [redaction](bug-stalled-shard-blocks-erasures.md), in the code.

**Symptom.** A read, a backup or `fsck` that had located a block in a segment failed with a checksum error, although the block's pack was intact.

**Cause.** After a checksum error, the reader asks the footer whether the range was redacted. If the segment was deleted between the two reads, it took the absent footer for "no".

**Fix.** A deleted copy counts as missing too, so the reader locates the block again.

**Test.** `RedactionTest.redactedBlockIsMissingIfItsSegmentIsDeletedDuringTheRead`, which failed without the fix.

**Cost.** None.
