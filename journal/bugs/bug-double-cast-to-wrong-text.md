# A query's cast of three doubles to text gave other digits

**Found by** the test of every pair of types. `pow(2, 81)::VARCHAR` was twice the value, and 2^91 and 2^807 were wrong too.

**Cause.** A bug in DuckDB up to 2.0.0. [An earlier fix](bug-boundary-values-changed.md) avoided it only in Varve's own casts.

**Fix.** Java and the command line use DuckDB 2.0.1, which prints all 2,098 powers of two correctly. The workaround is removed.

**Still open in Python.** The package uses the installed DuckDB. The newest build that CI can install is 1.5.1, which has the bug, so a requirement of 2.0.1
could not be tested. Rewriting the query would miss implicit casts, nested values and `format`, which prints the same digits.

| Tried with 1.5.1 | Result |
|---|---|
| A newer build from conda-forge or Debian | conda-forge ends at 1.5.1, also for `libduckdb`, and Debian has none. A second search before the release gave the same. The build machines cannot reach PyPI |
| Replacing the cast with a macro or a type of that name | The macro is ignored, and the type is refused. The Python API cannot register a cast |
| Correcting the result | The wrong texts of 2^81 and 2^91 are the right ones of 2^82 and 2^92. Concatenation and `string_agg` give them too |
| Registering a cast through the C API, with `ctypes` | Not built. conda-forge's build exports the function, but the Python API gives no handle of its connection |
| **Refusing the stored values** | Done in 0.6.0. If a plan converts a double to text, a scan that meets one of these values raises `ValueError`. So no stored value is misprinted, and no row is deleted for that |
| Refusing computed values | A plan does not show them, and one cannot be changed and then run. Refusing every such cast would break valid queries |

conda-forge still ended at 1.5.1 for release 0.6.0. What remains is to require `duckdb>=2.0.1` once the tests can run with it.

**Test.** `ExactImportTest.castOfPowerOfTwoToTextKeepsItsValue`. `test_stored_power_of_two_never_becomes_other_text` covers stored values. `test_cast_of_power_of_two_to_text_keeps_its_value`, of a computed one, is expected to fail below DuckDB 2.0.1.

**Cost.** Speed was not measured.
