# Named Spark tables ignored the default options

Found by an independent test of the connectors.

## Symptom

With `spark.datasource.varve.idempotencyKey`, two inserts into a named table both applied. A default `version` was ignored.

## Cause

Spark applies `SessionConfigSupport` to a load and a save, but not in its catalog.

## Fix

The source adds the active session's settings to the options of a catalog's table. It leaves the other paths to Spark, because a save need not run with its own session active.

## Test

`CatalogTableTest.sessionSettingsAreDefaults`.
