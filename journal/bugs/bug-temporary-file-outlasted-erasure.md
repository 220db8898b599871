# A killed process's temporary file outlasted an erasure

**Found by** a review of the manual's exceptions to erasure.

**Symptom.** On a `file://` store, the file that a killed process was writing stayed in `.staging/` until another process started.

**Cause.** Only the first write of a process emptied that directory.

**Fix.** Each listing by a process that has written also deletes the entries of other processes that are 10 s old. An erasure takes longer, and ends with listings. Deleting any entry was always safe: its owner starts the write again.

**Test.** `FilesystemObjectStoreTest.listingDeletesTheFilesOfWritersThatWereKilledLater`.

**Cost.** One more read of a small directory for each listing.
