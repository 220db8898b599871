# An upsert that lacked a struct field erased it

**Found by** an independent test of other projects' bug reports.

**Symptom.** After a struct gained `postcode`, an older writer's upserts set it to null, from Python and from JSON.

**Cause.** The guard compared only the names of columns, after the input had been converted to the table's types.

**Fix.** `OmittedFields` collects the fields that the input lacked: by its types, by the parser of JSON and SQL text, and by a mark that Python puts on a key that only some dictionaries have. `encode_rows` returns them, and `plan_upsert` takes them. The guard reads them in the replaced rows, also within lists and maps.

**Test.** `UpsertCommandTest.refusesUpsertThatLacksAFieldWithAValue`, and `test_refuses_upsert_that_lacks_a_field_with_a_value`.

**Cost.** As for columns, the guard covers the whole upsert: a field that one row lacks must be null in all replaced rows. A Python upsert with an order column and an omitted field plans twice. A client or node of 0.5.0 lacks the guard.
