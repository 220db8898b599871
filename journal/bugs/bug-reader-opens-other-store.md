# A backup or a read fallback read another cluster's store

Found by independent tests of the stores and of the log.

## Symptom

`backup create` copied whatever the reported URI named on its host. After a restore, a `readFallback` on the old bucket changed the blocks of a snapshot.

## Cause

Neither compared the store with the cluster.

## Fix

The suggested comparison of cluster ids misses a copy. So the caller also asks a node to rewrite its record, and `StoreVerifier` requires that sequence number in the store. The client does so after its first answer, and stops using a fallback that fails. Until then, and if it has never reached a node, only the cluster id is compared.

## Test

`StoreIdentityTest`, with another cluster and with a copy. Both tests fail without the checks.

## Cost

One write and one read for each command, and for each client with a fallback. A node makes at most two such writes a second.
