# Python dropped an index that only a later series named

**Found by** a second independent test of the clients. A dictionary's first series had an unnamed index and its second an equal named one, which was not stored.

**Cause.** The first index stood for all, and pandas compares indexes without their names. The suggested cause was right.

**Fix.** The index with the fewest unnamed levels is used.

**Test.** `test_keeps_index_that_only_a_later_series_names`.

**Cost.** None.
