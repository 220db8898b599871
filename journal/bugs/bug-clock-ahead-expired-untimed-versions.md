# One clock expired restored versions on a store without a clock

**Found by** an independent test of the operator's tools, which reviewed [an earlier fix](bug-clock-ahead-expired-file-store.md).

**Symptom.** On a `file://` store with `--retain 45s`, a node started with its clock an hour ahead. A database that had just been restored from a backup lost versions that were about 20 s old.

**Cause.** A manifest without a reading of the shard clock counted as being as old as its shard. Restored manifests have none. Nor do those of 0.3.0, or of a store that was moved from one with a clock.

**Fix.** Such a version ages from its restore, or else from the first retention pass that finds it, which records its log position and the shard's time. The suggested stamping at the import would have
covered only the first case.

**Tests.** Both cases of `UntimedVersionTest` fail without the fix.

**Cost.** Two shard counters. On `file://`, these versions stay for up to one more retention.
