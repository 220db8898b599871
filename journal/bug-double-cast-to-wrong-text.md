# A query's cast of three doubles to text gave other digits

**Found by** the test of every pair of types. `pow(2, 81)::VARCHAR` was twice the value, and 2^91 and 2^807 were wrong too.

**Cause.** A bug in DuckDB up to 2.0.0. [An earlier fix](bug-boundary-values-changed.md) avoided it only in Varve's own casts.

**Fix.** Java and the command line use DuckDB 2.0.1, which prints all 2,098 powers of two correctly. The workaround is removed.

**Still open in Python.** The package uses the installed DuckDB. The newest build that CI can install is 1.5.1, which has the bug, so a requirement of 2.0.1
could not be tested. Rewriting the query would miss implicit casts, nested values and `format`, which prints the same digits.

**Test.** `ExactImportTest.castOfPowerOfTwoToTextKeepsItsValue`. `test_cast_of_power_of_two_to_text_keeps_its_value` is expected to fail below DuckDB 2.0.1.

**Cost.** Speed was not measured.
