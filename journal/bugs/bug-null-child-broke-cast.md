# Python could not append a nested column with a field of only nulls

**Found by** a second independent test of the clients. A struct with a large string and a list of nulls became an invalid array. One such array
aborted the test's process. No wrong value was seen.

**Cause.** pyarrow 20's cast gives a nested array of the null type a wrong length.

**Fix.** Python rebuilds such a column from its children, and casts only those without that type. The types stay, because the fingerprints of keys depend on them.

**Test.** `test_appends_null_type_within_large_layout`.

**Cost.** Speed was not measured.
