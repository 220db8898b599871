# A restore that another release resumed skipped blocks

Found by an independent test of the operator's tools.

## Symptom

A restore that 0.2.0 began and 0.3.0 continued ended with 9 of 20 blocks, and exit code 0.

## Cause

A restore from a cluster's backup computes its pages, and resumes by their count. The releases cut different pages.

## Fix

The id of such a restore includes a paging version, so the leader refuses the other release's pages. Sending all pages again was rejected: it would register the imported blocks twice.

## Test

`RestoreIntegrityTest.doesNotContinueThePagesOfAnEarlierRelease`, which failed without the fix.

## Cost

A restore that an earlier command line began must be finished by it, or begun again.
