# A decimal in a VARIANT was rounded

**Found by** an independent test of the tables. 123456789012345.6789 entered a `JSON` column as 123456789012345.67.

**Cause.** DuckDB's `to_json` passes decimals through doubles.

**Fix.** Types that Varve does not parse, and that may hold a decimal, are cast through `VARIANT` to `JSON`. A direct cast of `VARIANT[]` still
rounded.

**Test.** `ExactImportTest.keepsAllDigitsOfVariantInJson`.

**Cost.** None known.
