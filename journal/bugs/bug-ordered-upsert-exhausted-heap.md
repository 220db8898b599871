# An upsert with an order column ended every node

**Found by** independent tests of tables and of tenants.

**Symptom.** An upsert of 100 keys that matched 6 million rows ended a node of 256 MiB. The client's re-sends then ended the others.

**Cause.** `KeyLookup` kept a map entry for each matching row, without a reservation.

**Fix.** It keeps a `RowSet` for each block, and one reference for each match up to a sixteenth of the task's limit. Beyond that it reads the block again, which only an outdated row makes necessary.

**Test.** `ReservedHeapTest`, `PagedWorkTest`, and `test_ordered_upserts_whose_keys_match_all_rows`.

**Cost.** Such an upsert reads its key columns up to three times if one of its rows is outdated. It also hashes its own keys twice.
