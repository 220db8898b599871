# A float became another number in a map or a union

**Found by** a second independent test of the clients. The Parquet double 2^60 entered a `MAP(VARCHAR, BIGINT)` as 1152921504606847000.

**Cause.** A value goes to a nested type of another shape as text, and a float's shortest text is not its value. The suggested cause was right. A map that entered a
struct, and an integer that entered a float, had the same error.

**Fix.** `ScalarPairs` finds the types that may read each number. The import fails if the text would give one of them another result than the exact conversion.

**Alternative.** Converting first is not possible for a union, because the parser chooses its member.

**Test.** `ExactImportTest.refusesNumberThatItsTextWouldChange` and `keepsNumberInAnotherNestedType`.

**Cost.** Such a number is refused even if the column could hold it, as for the `FLOAT` 0.1 in a map of doubles. Speed was not measured.
