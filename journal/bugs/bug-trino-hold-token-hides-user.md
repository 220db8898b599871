# Trino's hold token hid the user's permission

Found by an independent test of the connectors.

## Symptom

If the token of `varve.hold-token-file` did not cover a database, a long query set no hold although its user may write, and failed after an expiry.

## Cause

That token replaced the user's.

## Fix

After a refusal, the hold uses the user's token.

## Test

`VersionsTest.longTransactionHoldsItsVersionUntilItEnds`, with the catalog `with_narrow_holds`.
