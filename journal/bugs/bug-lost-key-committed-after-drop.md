# A key that a restore had lost was committed again after a drop

**Found by** independent reviews of the fixes to outcomes and backups, as a lead. It was reproduced in virtual time.

**Symptom.** After a restore under the own name, a lost key was cancelled. After the next drop it was committed, and its job could not run. Also, a run that began before the restore passed the key's fence, and the error for a lost job's saved id named no way to continue.

**Cause.** The lost versions were ignored in a dropped entry, and cleared by a creation. The fence had no time.

**Fix.** The lost versions belong to the name, as keys do. The fence has the shard time of the restore. The error says to use the key with a new request id.

**Test.** Three tests of `RestoredOutcomeTest` failed before.

**Cost.** None.
