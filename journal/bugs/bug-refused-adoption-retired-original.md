# A refused `store adopt` had retired the original

An independent test of the operator's tools omitted one block from a copy. The adoption exited with 1, and nodes and readers then refused the only complete store.

The shards' objects were compared only after the retirement. The check of the zones, and that of a second old store, came after it too.

The adoption now runs every check on every old store and on the zones before its first change. A paused node can still commit until its seal, so the comparison is repeated after the retirement.
Any failure from the first change on exits with 4, and names the old stores. The comparison now also requires `revisions/`, without which the adopted store served nothing.

The cost is a second listing of both stores. `StoreUriTest.refusedAdoptionLeavesTheOriginalUsable` shows the bug.
