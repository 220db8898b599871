# Zoned nanoseconds were refused as an order column

**Found by** an independent test of other projects' bug reports.

**Symptom.** A pandas `datetime64[ns, UTC]` could be neither an order column nor a sort key. Nor could a `HUGEINT`.

**Cause.** Both required a type with bounds, although they only compare rows.

**Fix.** `SortKeys` has row keys for these types. Blocks still have no bounds for them, so a sort by one skips nothing.

**Test.** `test_orders_by_nanoseconds_with_a_zone`, and `UpsertCommandTest.ordersAndSortsIntegersOf128Bits`.
