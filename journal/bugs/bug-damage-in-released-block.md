# Damage in a released block stopped backups and erasures

Found by an independent test of the operator's tools.

## Symptom

After the damaged database was dropped, `fsck` passed, but every cluster backup failed and no erasure of the shard completed.

## Cause

An object is verified by the sum of all its checksums, including those of released blocks.

## Fix

A release records the block's checksum, which then stands in for its bytes. Skipping the verification was rejected: repacking would give a damaged live block a valid checksum. For a block that 0.3.0 released, the checksum is gone. `fsck` now names such an object, and an exact copy repairs it.

## Test

`RestoreIntegrityTest.damageInAReleasedBlockStopsNeitherABackupNorAnErasure`, which failed without the fix.

## Cost

About ten bytes in the index for each released block, until its object is repacked.
