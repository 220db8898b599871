# Python compared BIGNUM and TIMETZ as text

**Found by** an independent test of tables.

**Symptom.** `amount < '50'` deleted 10 and 100, and kept 9. Queries saw `JSON` and `ENUM` as text, and `HUGEINT` as a decimal. `s.lower() = 'a'` was refused.

**Cause.** DuckDB got each column with its Arrow type. The predicate's columns were taken only from column references, and the parser reads the `s` of `s.lower()` as a schema.

**Fix.** `_sql_types.py` casts each column to its SQL type, at any depth, for predicates and queries, and converts results back to the Arrow types of columns.
Two differences between DuckDB 1.5 and 2.0 remain, for which a predicate is refused: the order of `BIT` values, which the new differential test found, and a constant with nanoseconds beside a `TIMESTAMPTZ_NS`.

**Test.** `test_differential.py`, and `test_refuses_predicate_that_duckdb_would_evaluate_unlike_the_command`.

**Cost.** A computed `ENUM` or `UNION` is now returned like a stored one, as text or a struct. A computed `BIGNUM`, `BIT` or `TIMETZ` is text, and no longer an error.
