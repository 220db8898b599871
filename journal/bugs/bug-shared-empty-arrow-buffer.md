# Reading a list column failed other calls, and changed row hashes

**Found by** independent tests of the clients and the commands. Reads of a list column failed 1,205 calls of other tenants on a healthy node, and
stopped their compaction. In a Java client, 293 of 17,326 equal repeats of a keyed append were refused as other content.

**Cause.** Arrow 19 sets the writer index of a list vector's offset buffer when it lists the buffers. An empty vector has the process's one static
empty buffer there, so other threads saw an empty buffer with 4 readable bytes.

**Fix.** `RecordBatches` lists buffers without that call, and substitutes private empty buffers. Loading a vector no longer uses a writer index, so
the application's own Arrow code cannot disturb it. Vectors that callers get, pages and exports have real offsets for empty lists, which polars needs
too.

**Notes.** Allocating the offsets in blocks too would be simpler, but would change the hashes that existing keys store. A key whose first hash was
disturbed on 0.3.0 still reports other content, and names its commit.

**Test.** `NestedVectorTest` sets the index at the moments that matter, and pins a row hash of 0.3.0.

**Cost.** No format change. Speed was not measured.
