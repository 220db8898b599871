# A data frame as a column was stored as its labels

**Found by** a fourth independent test of the clients. `append({"city": frame[["city"]]})` committed one row with the text `city`. A `bytearray` as a column became integers.

**Cause.** A column could be any iterable but text, `bytes`, a mapping or a set, and a pandas frame iterates its labels.

**Fix.** A column of a type that has `columns`, a `bytearray` and a `memoryview` of bytes raise `TypeError`.

**Test.** `test_refuses_frame_or_bytes_as_column`.

**Cost.** None was measured.
