# The simulator truncated its log at a damaged record

Found by an independent test of the stores.

## Symptom

One inverted bit took the store of `varve up` from version 40 to 9, and the restart destroyed the rest.

## Cause

Any invalid record of the last file counted as a torn write.

## Fix

After each sync, the file `synced` records the range of files and the size of the last. An invalid record or a missing file inside that range fails the start. Looking for a valid record after the damage was not enough: it misses the last record and a truncation, and a power loss can persist a later page alone. It remains the rule for directories without that file.

`synced` has no sync of its own, so after a power loss it can claim less than is durable. `DurabilityTest.dropsTornTailAndAppendsAfterIt` tore a record that had been acknowledged. It now also resets `synced`, as a crash before the sync leaves it.

## Test

`DiskObjectTableTest`, whose five new cases failed without the fix. One damages every byte in turn.

## Cost

One write of 28 bytes for each batch. Not measured.
