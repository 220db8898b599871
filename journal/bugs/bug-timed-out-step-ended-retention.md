# A step that timed out ended the rewrite of a retention

Found by an independent test of the fixes of table work, before their release.

## Symptom

After the store had sent one block slowly for two minutes, an idle database kept a replaced row for good.

## Cause

The compactor skipped a table whose step reached its timeout, and only a higher horizon starts another pass.

## Fix

The table gets another step after the database's other tables.

## Test

`AutoCompactorTest.retentionAppliesMarksAfterAStepHasTimedOut`.

## Cost

A step that can never finish in two minutes is repeated, in turn with all other work.
