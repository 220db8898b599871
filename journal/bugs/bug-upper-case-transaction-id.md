# A transaction with an upper-case id was reported as committed

Found by an independent test of the engine.

## Symptom

`resolve` said committed for an open transaction and for an aborted one.

## Cause

The ledger stores an id's bits, and transactions stored its text. With another spelling, the lookup missed the transaction and took the
ledger entry of the begin request for a commit.

## Fix

New transactions are stored under the canonical text. Ids and owners are compared by value. A transaction of 0.3.0 with another spelling is
found through its begin request's ledger entry.

## Alternatives and mistakes

Refusing upper case would break clients whose UUID library prints it.

## Tests

`FinalOutcomeTest.resolveAbortsTransactionWithUpperCaseId`.

## Cost

A response has the id in lower case.
