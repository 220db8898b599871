# A small node could not delete from a wide table

Found by an independent test of the fixes of table work, before their release.

## Symptom

With a heap of 128 MiB, a delete from 10 rows of 1,000 columns failed with `TOO_LARGE`.

## Cause

The copy allocated Arrow's default of 32 KiB for each column, and a task can no longer overdraw its memory.

## Fix

The copy's flat columns are sized for their rows. A retention's rewrite of such a table still needs too much, and has a test that is expected to fail.

## Test

`test_delete_from_few_rows_of_many_columns`.
