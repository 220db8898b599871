# After a swap of names, a handle dropped the other column

**Found by** an independent test that followed the manual.

**Symptom.** A handle had written `total`. Another swapped it with `total_new`, and the first then dropped the migrated values. Renames, widenings and sort keys did the same, also in Java.

**Cause.** Changes of the schema ignored the handle's bindings.

**Fix.** They fail if another column took a bound name, unless the handle itself gave it that name. They follow no rename, because `drop_column("a")` after `rename_column("a", "b")` must not drop `b`.

**Test.** `NameSwapTest.refusesToChangeColumnThatTookABoundName`, and `test_refuses_to_change_column_that_took_a_bound_name`.
