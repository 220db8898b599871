# A lookup of an upserted row called an intact block invalid

**Found by** an independent test of the connectors.

**Symptom.** `SELECT total FROM orders WHERE id = 5` failed after an upsert of that id, and advised removing the block.

**Cause.** The block's only matching row was marked, so no row was decoded. `BufferValues.Words` then positioned an empty buffer at the second word of a decimal or a UUID.

**Fix.** It writes nothing without values. The error now advises a removal only if `fsck` confirms the damage, and says that it deletes rows.

**Test.** `UpsertCommandTest.looksUpUpsertedRowWithValuesOfSeveralWords`.
