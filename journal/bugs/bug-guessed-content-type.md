# An object that a copy tool had typed as a document was unreadable

**Found by** an independent review of the fixes for stores, as a lead from the code.

**Symptom.** Each read of an object with an HTML, XML or JSON type failed.

**Cause.** [The check for error pages](bug-error-page-as-success.md) looked only at the type.

**Fix.** The body must also be text, which means that it has no byte below 9. Every trailer has such bytes. A partition marker is text, so it still needs another type.

**Test.** `S3ResponseTest.readsAnObjectThatACopyToolHasTypedAsADocument`, which failed without the fix.

**Cost.** None for other types.
