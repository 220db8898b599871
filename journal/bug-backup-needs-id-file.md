# A backup fails on a directory that only an earlier release has written

**Found by** an independent review of the identity fixes. It is open.

**Symptom.** `varve backup create` fails with `NoSuchFileException` on such a `file://` store. The command of 0.3.0 works.

**Cause.** The source's fingerprint includes the inode number of `.id`, which only a write of this release creates.

**Fix.** None was tried. The location that the backup records must still match once that file exists.

**Test.** `FilesystemObjectStoreTest.directoryOfAnEarlierReleaseHasAFingerprint`, which is expected to fail.
