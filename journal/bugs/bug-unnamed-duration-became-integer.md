# A Parquet duration without a name was imported as an integer

**Found by** a third independent test of the clients. Five seconds became the `BIGINT` 5.

**Cause.** The unit was looked up by the column's name, and DuckDB names such a column after its index. The suggested cause was right.

**Fix.** The lookup uses that name for an unnamed field.

**Test.** `WholeFileImportTest.keepsUnitOfUnnamedDuration`.

**Cost.** None known.
