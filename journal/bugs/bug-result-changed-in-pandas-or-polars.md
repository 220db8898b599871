# A query's result changed in pandas or polars

**Found by** a search for conversions that change boundary values. After a left join of two tables that both have a column `code`, `to_pandas` returned
the text `007` as the integer 7. `to_polars` kept only the last field of `(1, 2)` and of `list_zip`, and rounded a `HUGEINT` of 39 digits.

**Cause.** pyarrow looks up a requested dtype by the column's name, so it casts every column of that name. polars merges struct fields of one name, and
DuckDB exports unnamed fields with the empty name. It also exports a `HUGEINT` as a decimal of 38 digits, without a check.

**Fix.** `to_pandas` converts under numbered names, and restores the names afterwards. `to_polars` raises `ValueError` for the other two.

**Infinities.** A third independent test of the clients saw `to_pandas` return `infinity` as the year 294247. Neither library has an infinite time, so both
conversions now refuse one, and an append refuses the last time of polars, as it did for NumPy.

**Test.** `test_results.py`.

**Cost.** Both read each column of times once more, and `to_polars` each of decimals. Speed was not measured.
