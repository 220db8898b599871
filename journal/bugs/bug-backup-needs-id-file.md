# A backup fails on a directory that only an earlier release has written

**Found by** an independent review of the identity fixes.

**Symptom.** `varve backup create` fails with `NoSuchFileException` on such a `file://` store. The command of 0.3.0 works.

**Cause.** The source's fingerprint includes the inode number of `.id`, which only a write of this release creates.

**Fix.** The fingerprint uses the inode number of `cluster` instead, which every release writes. It is the same before and after `.id` is created.

**Test.** `FilesystemObjectStoreTest.directoryOfAnEarlierReleaseHasAFingerprint`, which failed before the fix.

**Cost.** A replaced `cluster` file changes the fingerprint, as it does on S3.
