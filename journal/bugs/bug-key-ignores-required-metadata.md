# A key replayed a commit with another `metadata_required`

**Found by** an independent test of the core, as a lead. It was reproduced in virtual time.

**Symptom.** The second commit was reported as applied, and the table's metadata was not required.

**Cause.** The content digest omitted the flag.

**Fix.** A commit that sets metadata has a further suffix in its digest. Digests are compared by their common prefix, so earlier ones still match, and ignore the flag.

**Test.** `LedgerTest.keyDoesNotReplayMetadataThatIsNowRequired` failed before.

**Cost.** Eight bytes for each such key.
