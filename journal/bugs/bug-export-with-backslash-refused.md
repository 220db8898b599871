# An import refused an export with None beside a backslash

**Found by** a second independent test of the clients, before the release. `{user='CORP\\ann', compression=None}` was refused.

**Cause.** The guess that Python wrote a text did not know that DuckDB quotes a backslash. The suggested cause was right.

**Fix.** [That guess is gone](bug-python-none-imported-as-text.md), and exports quote `None`.

**Test.** `ExactImportTest.restoresTextThatResemblesPythonFromCsvExport`.

**Cost.** None beyond that fix.
