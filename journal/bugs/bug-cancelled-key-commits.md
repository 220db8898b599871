# A lookup reported a key as cancelled while its transaction could commit

Found by an independent test of the engine.

## Symptom

After a version conflict of a keyed transaction, `getOutcome` said cancelled. The transaction then committed.

## Cause

The lookup ignored that the fence exempts the owner.

## Fix

The lookup says "not found" while an open transaction has the exempt owner. An owner never returns and a transaction never reopens, so
"cancelled" is final afterwards.

## Tests

`FinalOutcomeTest.keyIsNotCancelledWhileItsTransactionCanCommit`, a rule mutation of R10, and `OutcomeCheck.checkCancelledKey` in the
simulation.

## Cost

Such a lookup reads the transaction. If the owner came from a resume, it scans the database's open transactions. Not measured.
