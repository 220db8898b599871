# An import refused a dictionary delta of large lists or list views

**Found by** a third independent test of the clients. Such valid Arrow data failed as invalid, and nothing was committed.

**Cause.** Arrow's Java reader, in version 19, cannot append to a dictionary with those layouts.

**Fix.** `DictionaryMerger` applies the deltas to every dictionary of nested values itself, with the copier that converts all imported Arrow data.
The report also named a growing dictionary beside an empty batch, which one such stream of strings did not reproduce.

**Test.** `WholeFileImportTest.readsDictionaryDeltaOfLargeLists`. `test_imports_dictionary_deltas` has eleven layouts, in files and in streams that also replace their dictionaries.

**Cost.** Such a dictionary is copied once. Speed was not measured.
