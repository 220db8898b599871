# A map could have keys that SQL finds equal

**Found by** an independent test of the clients. A map with the keys 0.0 and -0.0, or 1 month and 30 days, was stored, and Python's SQL then failed.

**Cause.** Keys were compared by their bytes.

**Fix.** Appends, upserts and imports compare floats and intervals within keys as SQL does.

**Notes.** The check of blocks keeps the old comparison, because reads and rewrites of stored rows use it too. A program that encodes its own blocks
can therefore still store such a map.

**Test.** `test_refuses_map_keys_that_sql_finds_equal` and `ExactImportTest.refusesMapKeysThatSqlFindsEqual`.

**Cost.** One more pass over maps with such key types. Speed was not measured.

**Review.** A second independent test of the clients stored the keys `12:00:00+00` and `12:00:00+00:00`, which also failed queries. Keys that are stored as text
are now compared in one spelling, as those of an upsert are. `refusesMapKeysThatSqlFindsEqual` has that case.
