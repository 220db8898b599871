# A move by updates lost a key's cancellation

Found by an independent test of the fixes of outcomes, before their release.

## Symptom

A key that `resolve` cancelled after the first update of a copy could commit in the new cluster.

## Cause

An update sends only the entries above the copy's version, and a fence counted as version 1.

## Fix

Every update sends all fences. A second move still loses them, because a backup omits the fences from before its database's last import.

## Test

`MovedKeyTest.cancelledKeyStaysFencedAfterTheMove`. The case of a second move is expected to fail.
