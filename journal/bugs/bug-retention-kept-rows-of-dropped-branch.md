# A retention never erased the replaced rows that a dropped branch had shared

**Found by** an independent test of branches.

**Symptom.** A branch existed while the version before an upsert expired. After its drop, an idle database kept the replaced row for good.

**Cause.** `ExpiredMarks` skips the blocks that a branch shares, but recorded only the horizon as finished. `AutoCompactor` started a pass only when the horizon rose.

**Fix.** A pass is finished for its horizon and its first unshared block id, and a lower id starts another.

**Test.** `AutoCompactorTest.retentionAppliesTheMarksThatADroppedBranchHasShared`.
