# An empty JSON string became null

**Found by** an independent test of the tables. An upsert overwrote 100 with it.

**Cause.** CSV's rule for empty fields was derived from inference flags, which a column of mixed JSON types shared. Empty bytes had it too.

**Fix.** Only CSV columns have `isEmptyNull`.

**Test.** `ExactImportTest.refusesEmptyJsonStringAmongOtherValues`.

**Cost.** Such files are refused.
