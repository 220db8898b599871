# A Python query changed a time's offset

**Found by** an independent test of the fixes of queries. The stored `12:00:00+00:00:01` was returned as `12:00:00+00:01`.

**Cause.** DuckDB 1.5 omits the minutes of an offset if they are zero, even before seconds. Results cast `TIME WITH TIME ZONE` to text.

**Fix.** A result inserts the minutes if the text does not parse to the value, at any depth. A query or predicate that itself casts such a time to text refuses a stored value with that offset, as [for three doubles](bug-double-cast-to-wrong-text.md).

**Still open.** A query's own cast of a computed time to text.

**Test.** `test_stored_time_never_gets_another_offset`. `test_cast_of_computed_time_to_text_keeps_its_offset` is expected to fail on DuckDB 1.
