# Large deletes, upserts and sorts failed with "The request cannot be parsed"

**Found by** an independent test as a new user.

**Symptom.** A Python delete of 40% of 3 million rows failed after all its work.

**Cause.** The moves of a commit could have a million numbers, and so could the whole request.

**Fix.** `Limits` derives the two limits of the parser from those of a commit. The reservation before parsing now counts the numbers, and the elements of lists of bytes.

**Test.** `RpcTest.carriesCommitAtAllItsLimits`.
