# Spark's INSERT rounded and truncated values

Found by an independent test of the connectors.

## Symptom

`INSERT INTO` stored 1.9 as 1 and 0.125 as 0.13, and shifted a timestamp by the session's zone. `save()` refused all of them.

## Cause

Spark cast the values to the table's types before the connector saw them.

## Fix

An existing table accepts any schema, so every write uses the connector's exact conversions. Spark then does not say whether columns match by name or by position. The names cannot show it: `INSERT INTO t SELECT b, a` and `INSERT INTO t (b, a)` pass the same ones.
`WriteSchema` therefore reads that flag from the running plan, but only if the query's columns differ from the table's, and fails if it finds no command. Spark's policy `STRICT` was no alternative: it allows `BIGINT` to `DOUBLE`, and refuses exact values by their type.

The insert that created a table kept Spark's casts at first, and an independent test showed it rounding. It must now have the declared types.

## Test

`CatalogTableTest.insertChangesNoValue` and `insertMatchesColumnsAsItsSyntaxSays`.

## Cost

An insert that relied on another of Spark's implicit casts, such as a number to text, needs a `CAST`.
