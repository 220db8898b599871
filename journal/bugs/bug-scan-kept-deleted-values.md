# A scan kept the pages of every deleted value that it passed

**Found by** an audit of the [list of holders](bug-unbounded-memory.md), which bounded one index read by the size of a journal.

**Symptom.** After the removal of 6,000 blocks with 16 KiB of metadata, one listing reserved 198 MB of a pool of 48 MiB, and the release after an expiry 206 MB. The release had no bound, and every
successor would repeat it. This was shown in virtual time. A crash on real processes was not tried.

**Cause.** A deleted value stays in an older run until a merge. A scan loads its page to pass it, and a read keeps all its pages, because it restarts after each miss. The budgets of the callers counted only visible values.

**Fix.** A section remembers the pages in which a scan found every entry shadowed. Later attempts skip those pages, and unpin them. The mark cannot become wrong: a tombstone outlives the older entries
of its key, and an index that loses its memory table is rebuilt with new sections. A budget in each caller was rejected, because backups, `fsck`, usage counts and the undoing of commits scan too.
A step of a release also ends after 16,384 tombstones.

**Tests.** `LargeMetadataTest.listingDoesNotKeepThePagesOfRemovedBlocks` and `releaseDoesNotKeepThePagesOfRemovedBlocks`, which fail without the fix.

**Cost.** One bit of memory for each such page. Speed was not measured. The format is unchanged.
