# Python's None in a CSV list became a string

**Found by** an independent review of the conversions. pandas writes `[None]` or `['a,b', None]`, and an import stored the string `None`. The same held for
`nan`, `NaT`, `<NA>`, NumPy's `[None 'a']` and `np.str_('a')`, and for `None` and `b'a'` in a list of bytes.

**Cause.** That is also the SQL text of those strings, which exports wrote. [An earlier fix](bug-boundary-values-changed.md) therefore refused it only beside quotes that SQL text would not have.

**Fix.** Exports quote such strings, and the parser refuses them without quotes. The guess from other elements is gone.

**Alternative.** Exporting such a value as JSON would lose the difference between the two nulls of a nested `JSON` value.

**Review.** An independent review found that an export did not quote `nan`, a vertical tab and `nan`, because Java and DuckDB differ on `\s`. The pattern now lists its characters.

**Test.** `ExactImportTest.refusesUnquotedPythonValue`. `restoresTextThatResemblesPythonFromCsvExport` replaces a test that required the old reading.

**Cost.** An earlier export with such a string is refused until it is quoted. A CSV export rebuilds nested values that have strings. Speed was not measured.
