# A restarted delete removed newer rows

**Found by** an independent test of the tables. It happened after a commit had replaced a block by other rows, and after a compaction followed by
dropping and adding a column.

**Cause.** The delete tracked the new rows, and took all others for old ones. It assumed that blocks beside a removal are copies, and compared rows
across schemas.

**Fix.** `RowSelector` now tracks the rows to delete. For each commit that removes a block with such rows, it finds them in that commit's added blocks
by their hashes, under one schema. Any other row is kept. Equal rows are interchangeable, so a row that replaces an equal one counts as its copy.

**Test.** The two `restartedDelete` tests of `TableRewriterTest`.

**Cost.** The delete reads both sides of such a commit, and holds a 64-bit hash and a count for each moved row. It no longer reads compactions of only
new rows. It fails without effect if that commit also changes the schema. Speed was not measured.
