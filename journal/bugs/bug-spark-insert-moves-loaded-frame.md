# An insert into a Spark view moved the frames behind it

Found by an independent test of the connectors.

## Symptom

A frame was loaded and named as a temporary view. After `INSERT OVERWRITE` of the view, the frame returned the new rows. Such an insert also ignored a default idempotency key that was set after the load.

## Cause

The view and its frames share one table object, which forgot its version after a write, so that the view showed the insert. Spark also fixes the object's default options at the load.

## Fix

The object is immutable, and refuses `INSERT`. A named table has neither problem, because each statement gets its own object.

The first fix loaded each such view again after the commit. An independent test broke it: overlapping inserts left the view without acknowledged rows, and the reload kept that moment's default key, so later jobs stored nothing. A source cannot tell such a default from a given option.

## Test

`BatchTest.viewTakesNoInsert`.

## Cost

A program that inserts into a temporary view must name the table with `CREATE TABLE`.
