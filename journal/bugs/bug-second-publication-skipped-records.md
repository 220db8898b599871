# A second publication moved an offset past missing records

**Found by** an independent test of branches, and again by one of the core.

**Symptom.** A branch advanced an offset with one table, was published, and advanced it with another. The second publication conflicted with the first. If a restore had undone the first, the second succeeded,
and the offset counted 20 records where the database had 10.

**Cause.** Each publication expected the offset's value at the fork. A table also counted as published after a restore had removed that publication.

**Fix.** It adds a refusal to R97. An offset that an earlier publication of the branch set last is expected at that value. Offsets move only while every earlier publication is in the lineage of the database and of its tables.
That also covers a restore of one table, and a first publication without an offset. Nothing new is stored, so it holds for branches of 0.5.0.

**Tests.** The three tests of offsets in `PublicationConflictTest`, and a rule mutation.
