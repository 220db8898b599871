# A branch that was created during an erasure escaped it

Found by an independent test of the fixes of erasure, before their release.

## Symptom

An erasure was blocked by a branch. A second branch was created at the same expired version, and the first was dropped. The erasure completed, and the deleted row was still readable.

## Cause

To [ignore later expiries](bug-later-expiry-failed-erasure.md), an erasure ignored every branch that was created after its call.

## Fix

A branch counts if its fork version is below the erasure's horizon, whenever it was created, until its drop is erased.

## Test

`BranchErasureTest.laterBranchOfAnExpiredVersionBlocksAnErasure`.
