# A repeated publication failed after a compaction of its branch

**Found by** an independent test of branches.

**Symptom.** With automatic compaction, repeating a publication exited with 1, because the table had "changed on the branch since". With `--branch-version`, any later commit made the repetition a conflict.

**Cause.** Every later version of a table counted as a change, also one that declares its rows unchanged.

**Fix.** A table's head records the last version that changed its rows, and a publication compares that. The field is valid only together with the version of the rewrite, so a node of 0.5.0 cannot leave it outdated.
A request whose `branch_version` and tables are those of a recorded publication is replayed before any plan is read.

**Test.** `BranchOutcomeTest.publicationIsReplayedAfterCompactionOfTheBranch`.
