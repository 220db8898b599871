# A JSON export changed JSON values

**Found by** an independent test of the tables. `"\u00e9"` came back as another text, and `[1,]` made the export invalid and failed queries. The
manual admitted the loss of whitespace. A test of the clients added the JSON null beside a union in CSV, a repeated key and a nested -0.0.

**Cause.** The import printed parsed tokens again. The column type accepts DuckDB's extensions of JSON, and the readers did not.

**Fix.** The import copies a value's bytes, unless it spans lines, where whitespace is the file's layout. `export` refuses a value that a JSON file
cannot restore. A query returns a value that lists and maps cannot hold as its text.

**Notes.** Refusing `[1,]` on nodes would make existing tables unreadable. `sql --format` still writes both nulls alike: JSON has one, and the
refusals name that command as the way to accept the loss. An unquoted `NaN` is imported exactly.

**Test.** `ExactImportTest.restoresTextOfJsonValuesFromJsonExport` and the tests after it.

**Cost.** Imported values keep their spaces, and some exports are refused. Speed was not measured.
