# A nested BIGNUM lost its leading zeros

**Found by** an independent review of the conversions, from the code. `007` entered a `BIGNUM[]`, and SQL returned 7.

**Cause.** The check saw only a column of plain text. The suggested cause was right.

**Fix.** It now runs on the converted vector, at any depth, and in the parser of nested text.

**Test.** `test_refuses_leading_zeros_of_nested_bignum` and `ExactImportTest.refusesNestedTextThatWouldChange`.

**Cost.** Such text is refused. Speed was not measured.
