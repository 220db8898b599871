# A delete of release 0.1.0 stored its predicate on upgraded nodes

**Found by** an independent test of the operator's tools.

**Symptom.** After a complete erasure, `history` showed "Delete where email = 'ann@example.com'".

**Cause,** as reported. Only manifests from before a shard's migration were redacted.

**Fix.** The leader stores "Delete rows" for a commit that has the generated prefix, removes blocks under an expected schema, and has no job context, which the typed deletes of later releases send.
Redacting every message with the prefix was rejected, because it would change what users pass to `-m`. Redacting at the commit needs no mark in the manifest, and the predicate never reaches the store.

**Tests.** `ErasureTest.erasesPredicateThatCommandOfFirstReleaseSentAfterUpgrade`, and `keepsEqualMessageOfJobOrRawCommit`.

**Cost.** A hand-written commit that meets all three conditions loses its message too. A message that nodes of 0.2.0 or 0.3.0 have stored stays until its version expires.
