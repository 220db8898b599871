# An import refuses a dictionary delta of large lists or list views

**Found by** a third independent test of the clients. Such valid Arrow data fails as invalid, and nothing is committed.

**Cause.** Arrow's Java reader, in version 19, cannot append to a dictionary with those layouts.

**Still open.** Varve would have to merge the deltas itself, which was not tried. Deltas of integers, booleans, three string layouts, lists and structs import correctly.
The report also named a growing dictionary beside an empty batch, which one such stream of strings did not reproduce.

**Test.** `WholeFileImportTest.readsDictionaryDeltaOfLargeLists` is expected to fail.
