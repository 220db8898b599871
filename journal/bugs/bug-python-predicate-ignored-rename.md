# Python's predicates did not follow a rename

**Found by** an independent test that followed the manual.

**Symptom.** After a rename of `day`, a running handle could append and upsert, but its `replace` raised `BinderException`.

**Cause.** The predicate was bound to the table's new names.

**Fix.** It also sees each renamed column under the name that the handle has bound.

**Test.** `test_predicate_follows_rename`.
