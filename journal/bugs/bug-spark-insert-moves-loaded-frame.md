# An insert into a Spark view moved the frames behind it

Found by an independent test of the connectors.

## Symptom

A frame was loaded and named as a temporary view. After `INSERT OVERWRITE` of the view, the frame returned the new rows.

## Cause

The view and its frames share one table object, which forgot its version after a write, so that the view showed the insert.

## Fix

The object is immutable. After the commit, each temporary view that is directly this table is loaded again.

## Test

`BatchTest.insertIntoAViewLeavesTheFramesBehindIt`.
