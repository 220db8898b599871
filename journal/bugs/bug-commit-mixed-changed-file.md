# A commit mixed two editions of a file

**Found by** a second independent test of the clients, from the code. If a file was overwritten during `varve commit --add`, its blocks came from both editions.

**Cause.** Only imports checked their files for changes.

**Fix.** The command compares a regular file's key, size and time before its first block and after its last one, and commits nothing if they differ.

**Test.** `FileBlocksTest`.

**Cost.** A file that grows, or is replaced or removed, meanwhile is refused too. Stdin is not checked.
