# A HUGEINT column refused its own Arrow type

**Found by** a fourth independent test of the clients.

**Symptom.** Python refused a `decimal256(39,0)` for a `HUGEINT` column, although the manual gives that type. So did an import. No value changed.

**Cause.** Without Varve's field metadata, the type was read as `DECIMAL(39,0)`, which no column can have.

**Fix.** It is read as `HUGEINT`. A value outside the column's range is refused.

**Tests.** `test_appends_the_arrow_type_of_a_hugeint_column` and `test_imports_the_arrow_type_of_a_hugeint` failed without the fix.

**A large `UHUGEINT`.** An import read a file before it converted to the table's types, so it still refused a `UHUGEINT` of 2^127 or more. An independent review found that.
Choosing the type by the values needs another pass over the file. Instead, `ArrowFile.resolveTypes` takes the sign from the table's column, also inside lists and structs.
The test is `test_imports_the_greatest_uhugeint`.

**Cost.** None.
