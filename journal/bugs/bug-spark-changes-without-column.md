# Deleted rows read as ordinary rows in Spark

Found by an independent test of the connectors.

## Symptom

With `changes=true` on a named table, or with a `.schema(...)` that lacks `_change`, a deleted row looked like an inserted one.

## Cause

Spark fixes a table's columns before it passes a statement's options, and the scan did not require `_change` among them.

## Fix

Such a read is refused, and the error says where to set the option. A hidden metadata column would leave `SELECT *` as wrong as before.

## Test

`changesNeedTheirColumn` in `BatchTest` and `CatalogTableTest`.
