# A query's result changed in pandas or polars

**Found by** a search for conversions that change boundary values. After a left join of two tables that both have a column `code`, `to_pandas` returned
the text `007` as the integer 7. `to_polars` kept only the last field of `(1, 2)` and of `list_zip`, and rounded a `HUGEINT` of 39 digits.

**Cause.** pyarrow looks up a requested dtype by the column's name, so it casts every column of that name. polars merges struct fields of one name, and
DuckDB exports unnamed fields with the empty name. It also exports a `HUGEINT` as a decimal of 38 digits, without a check.

**Fix.** `to_pandas` converts under numbered names, and restores the names afterwards. `to_polars` raises `ValueError` for the other two.

**Test.** `test_results.py`.

**Cost.** `to_polars` reads each decimal column once more. Speed was not measured.
