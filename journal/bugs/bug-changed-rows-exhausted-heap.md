# Reading changed rows ended a node, or never passed a version

**Found by** independent tests of tables and of branches.

**Symptom.** `read_changes` over a delete of 1% of 12 million rows, or over a publication that appended as many, ended a node of 512 MiB or was shed until its timeout.

**Cause.** Without declared rows, `TableChanges` hashed all rows of the version's added blocks at once. A lone reservation could exceed the pool.

**Fix.** `RowComparison` hashes the smaller side in chunks, and reads the other side from where the last chunk ended. Java clients and Spark use it too.

**Test.** `PagedWorkTest`, `ReservedHeapTest`, and `test_changes_of_undeclared_deletes`.

**Cost.** A Java reader fetches the blocks with such deletes twice. If both sides of a publication exceed a chunk and differ throughout, each chunk reads the whole other side.
