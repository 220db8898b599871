# A newer copy of the store replaced the original's backup

Found by an independent test of the operator's tools.

## Symptom

Staging ran production's backup job on a fresh copy of the bucket. The backup lost a database that staging had dropped, and production's next run was refused.

## Cause

A source was accepted if it continued the backed-up history, as every later copy does.

## Fix

The head records the source's URI without its query, and its fingerprint, and another source is refused. The endpoint is left out because hosts reach one store under several.

The first attempt had no fingerprint, so a copy with the same bucket on another server passed. It also refused a moved store for good, which now needs `--adopt` once. The first run of 0.4.0 claims an earlier release's backup.

## Test

`BackupDestinationTest.copyThatContinuesTheBackupDoesNotReplaceIt`.

## Cost

`BackupFooter` has a new field, which 0.3.0 ignores.
