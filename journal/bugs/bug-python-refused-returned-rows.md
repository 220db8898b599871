# Python refused UUID and MAP values that it had returned

**Found by** two independent tests.

**Symptom.** An upsert of `to_pandas()` or `to_polars()` failed for a `UUID`. No dictionary or list of pairs fitted a `MAP`.

**Cause.** A frame's types are inferred without the table's schema, as bytes, a struct and a list of lists. The node converted none of them.

**Fix.** The node converts all three, exactly or not at all. Python makes a map of the pairs and dictionaries for which pyarrow finds no type. A key that is absent from one dictionary and `None` in another is refused, because a struct cannot tell them apart.

**Test.** `test_upserts_the_rows_that_it_returned` and `test_dictionaries_keep_their_keys_in_a_map`.
