# Conversions changed boundary values

**Found by** a new test of every pair of types, and independent tests of the clients and the operator's tools. The decimal 123456790 became the float
123456792, the float 1234567.125 the decimal 1234567.100, and `007` the `BIGNUM` 7. Nested text lost the backslash of `\n`, rounded 131072.01, and
accepted the hour 41. A CSV export doubled 2^81. `pandas.Timestamp.max` read as infinity. An upsert missed a key that was spelled `+01:00`.

**Cause.** Conversions compared shortest texts and not values. The parser of nested text allowed any escape, and an error of a whole digit. DuckDB
prints 2^81, 2^91 and 2^807 wrongly, and uses the ends of the nanosecond range as infinities. Keys were compared by their text.

**Fix.** A whole number must be exact, and a float enters a decimal by its exact value if the scale holds that. The parser refuses the others, and
Python's `None` among quoted strings. Varve prints those three doubles through DuckDB's JSON writer. Only data with Varve's type metadata may hold a
nanosecond infinity. Upsert keys are normalized.

**Notes.** The other powers of two and 14 million other doubles print correctly. A user's own cast to `VARCHAR` in a query still has DuckDB's error.
The double 0.1 still enters a `DECIMAL` as 0.10, because that converts back to the same double. The case of 1234567.125 came from reading the code;
the test of pairs accepts either result.

**Test.** `TypePairTest`, `ExactImportTest`, `TableRewriterTest.upsertReplacesKeyInAnotherSpelling` and `test_boundary_values.py`.

**Cost.** Such values are refused. Speed was not measured.

**Review.** An independent review found two gaps, which `ExactImportTest.refusesNestedTextThatWouldChange` now shows. `None` was refused only beside a
quoted ASCII word; now any quotes that SQL text would not have count. The text of `pandas.Timestamp.max` still became an infinity; now no finite time is
encoded as one. The rule for floats was [undone](bug-upsert-missed-keys-of-earlier-import.md). [A lone `None`](bug-python-none-imported-as-text.md) and
[a query's own cast](bug-double-cast-to-wrong-text.md) were fixed later.
