# One publication ended the leader and each successor

**Found by** independent tests of branches and of tenants.

**Symptom.** A branch had 240 upserts of 2,000 keys in each of five tables. Its publication ended the leader, of 256 MiB, and the client's re-sends ended the others.

**Cause.** The plan kept about 56 MB of boxed hashes for each table, and three copies of each table's metadata. It reserved none of that.

**Fix.** The plan is reserved after each turn, and the request is shed without a record if that fails. The hashes have [one budget](bug-disjoint-replacements-conflicted.md), which scales with the heap.
The plan compares metadata by its hash. The bounds that the commit declares have 2 MiB in all, and count against its limit. A step copies at most 1 MiB of idempotency keys.

**Test.** `ReservedHeapTest`, `PublicationMemoryTest`, and `test_publications_of_many_upserts`.

**Cost.** Beyond those budgets the bounds are wider, so a concurrent upsert of other keys can conflict.
