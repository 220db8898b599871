# A node with a revoked token started

Found by an independent test of the core.

## Symptom

If its advertised address was not reachable yet, the node ran and took shards.

## Cause

The node checked its token only by calling that address.

## Fix

It now also looks the token up in its own grants. The certificate is still checked only by the call.

## Test

`NodeServerTest.refusesRevokedTokenAlthoughAdvertisedAddressIsUnreachable`.

## Cost

None.
