# Java read a column as nulls if its name had another case

**Found by** an independent test of the clients. `readRows` of `amount` gave nulls for the column `Amount`.

**Cause.** The scan ignored case, and the lookup of stored names did not.

**Fix.** `RowBlock` resolves each name in the table's schema first.

**Test.** `TableRewriterTest.readsColumnWhoseNameHasAnotherCase`.

**Cost.** None known.
