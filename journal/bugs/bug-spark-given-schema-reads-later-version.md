# A Spark frame with a given schema read a later version

Found by an independent test of the connectors.

## Symptom

A frame that was loaded with `.schema(...)` before an overwrite returned the rows after it.

## Cause

Only `inferSchema` fixed the version, and Spark skips it if it has a schema.

## Fix

`getTable` opens the table. Spark also calls that for a write and for `DROP TABLE`, so a failure is kept until a scan needs the table.

## Test

`BatchTest.frameWithAGivenSchemaKeepsTheVersionOfItsLoad`.

## Cost

A write makes two more reads when it is planned. Not timed.
