# A restore that 0.5.0 began was continued with other pages

Found by an independent test of the fixes of outcomes, before their release.

## Symptom

An interrupted restore that the other release's command repeated ended with 30 of 40 blocks, and exit code 0.

## Cause

Backups gained fences, which moves the ends of pages, and the [paging version](bug-restore-resumed-by-other-release.md) was not raised.

## Fix

It is 6.

## Test

`RestoreIntegrityTest.doesNotContinueThePagesOfAnEarlierRelease`.
