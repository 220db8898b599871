# A leader of 0.3.0 imported hashed keys and never found them

Found by an independent test of the operator's tools, before release 0.4.0.

## Symptom

After a database was restored into a 0.3.0 cluster, a keyed job of the name's previous tenant applied again.

## Cause

The hashed keys had the family index of ordinary ones.

## Fix

They have an index of their own, which earlier leaders refuse as from a later release. An upgrade note alone, as was suggested, would not have stopped it.

## Test

`RestoreIntegrityTest.hashedKeyHasAFamilyIndexThatEarlierReleasesRefuse`.

## Cost

Such a backup cannot be restored into 0.3.0.
