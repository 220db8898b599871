# A rerun under a saved id was refused if it staged its blocks

Found by an independent test of the engine.

## Symptom

A transaction with the id and the content of a plain commit got "request id reused".

## Cause

The request digest hashes the metadata of a commit's own blocks one by one, and that of staged blocks as a sum.

## Fix

The ledger stores a second digest that does not depend on staging. Either one makes a re-send. A plain commit without
block metadata needs none, because the leader can compute its first digest from the staged request. That also covers such entries of 0.3.0.

## Alternatives and mistakes

Changing the existing digest would make a leader of 0.3.0 refuse re-sends during an upgrade. The first version stored the second
digest for every plain commit. Three cases of the overload and stability tests then missed their latency limits, although it was not isolated as the cause.

## Tests

`ReplayScenarioTest.savedIdComparesBlocksWhetherOrNotStaged`.

## Cost

27 bytes in the ledger entry of a commit that has a transaction or block metadata, and neither a key nor job arguments.
 Speed was not measured.
