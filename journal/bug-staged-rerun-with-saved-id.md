# A rerun under a saved id was refused if it staged its blocks

Found by an independent test of the engine.

## Symptom

A transaction with the id and the content of a plain commit got "request id reused".

## Cause

The request digest hashes the metadata of a commit's own blocks one by one, and that of staged blocks as a sum.

## Fix

The ledger stores a second digest that does not depend on staging. Either one makes a re-send. Entries of 0.3.0 have only the first.

## Alternatives and mistakes

Changing the existing digest would make a leader of 0.3.0 refuse re-sends during an upgrade.

## Tests

`ReplayScenarioTest.savedIdComparesBlocksWhetherOrNotStaged`.

## Cost

27 bytes in the ledger entry of a commit that has neither a key nor job arguments, and a second hash. Speed was not measured.
