# An import stored the display text of bytes

**Found by** an independent test of the tables. Parquet bytes entered `VARCHAR` as `O\x27Brien`, so an upsert missed its rows. A geometry entered
`BLOB` as `POINT (0.1 2)`.

**Cause.** Every conversion went through DuckDB's cast to text.

**Fix.** Bytes and typed text convert as UTF-8, at any depth, and invalid UTF-8 is refused. No other type enters a `BLOB`. CSV and JSON keep their
escapes, because they have no bytes.

**Test.** `ExactImportTest.convertsBetweenBytesAndTextAsUtf8` and `refusesDisplayTextInPlaceOfBytes`.

**Cost.** A geometry can be imported only as text: DuckDB may not return the file's own bytes.
