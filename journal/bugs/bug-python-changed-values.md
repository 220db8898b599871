# Python changed index levels, times and series

**Found by** an independent test of the clients. An id of 19 digits in a `MultiIndex` was rounded, a `timedelta64` of one month added a day, two
series with different indexes were paired by position, and `DateOffset(hours=1.5)` became one hour.

**Cause.** `get_level_values` returns floats if a value is missing. NumPy's `tolist` returns an integer for any time that Python cannot hold, and only
some units were listed. Nothing looked at the indexes of a dictionary's series, or at an offset's numbers.

**Fix.** A level is read from its codes. A time parameter is refused if its conversion gives an integer, which also covers distant years and record
arrays. The series of a dictionary must share one index, which follows the rules of a frame's. An offset must have whole numbers.

**Test.** `test_boundary_values.py`, and two cases in `test_conversions.py`.

**Cost.** A named index of a dictionary's series now becomes a column.

**Review.** An independent review found that a dictionary could not list the index of its series under a name in another case, or list an unnamed one, and
that a list with the index's name and other values was accepted. The index is now compared with that column. `test_dictionary_may_list_index_of_its_series`
shows it. The repeat of a keyed append of 0.3.0 was [fixed later](bug-series-index-prevented-replay.md).
