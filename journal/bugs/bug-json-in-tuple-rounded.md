# JSON output rounded the numbers of a JSON value within a tuple

**Found by** a search for conversions that change boundary values. `sql --format jsonl` and `--output json` printed the JSON number 1.00000000000000000001 as 1.0
within a tuple, as from `list_zip`, or beside a `VARIANT`. The `FLOAT` 0.1 printed as 0.10000000149011612 there.

**Cause.** No column has those types, so Varve did not parse a type that contains one, and left the whole value to DuckDB, which converts through doubles.

**Fix.** `ColumnType.parseQueryType` gives the structure of such a type, and only the `VARIANT` itself is left to DuckDB. A struct with a `VARIANT` now also keeps the order of its fields.

**Review.** The first version printed a tuple as a struct if it was a map's key, which an independent review found.

**Test.** `ExactImportTest.keepsAllDigitsOfJsonInTupleOrBesideVariant`.

**Cost.** One public method. Speed was not measured.
