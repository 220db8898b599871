# An upsert doubled the rows that 0.3.0 had imported from the same file

**Found by** an independent review of the fixes of conversions. No release had the bug.

**Cause.** Two fixes changed what a file's key is stored as. JSON now keeps its spaces and escapes, but keys were compared by their bytes. A float
entered a wide `DECIMAL` by its binary value, so 199.99 became 199.9900054931640625. That rule also refused the decimal 123456789012.34 for a `DOUBLE`.

**Fix.** Upserts compare JSON keys without spaces, and with one spelling of each escape. The rule for floats was undone: a fractional float counts
as its shortest text, as 0.3.0 documented. The suggested causes were right.

**Notes.** The `FLOAT` 1234567.125 thus becomes 1234567.1 again, which is how SQL prints it. No rule can tell which of the two a file's author wrote.

**Test.** `TableRewriterTest.upsertReplacesKeyInAnotherSpelling`, `ExactImportTest.fractionalFloatEntersDecimalByShortestText` and
`test_float_enters_decimal_by_shortest_text`.

**Cost.** JSON keys that differ only in spaces or escapes are one key. Speed was not measured.

**Rerun.** The review's case now doubles no row. It still reports a difference, because a replaced row has the file's spelling of its JSON key.
