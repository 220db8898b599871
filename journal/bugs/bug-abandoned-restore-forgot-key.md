# An unfinished restore changed live idempotency keys

**Found by** a review of the leads about backups.

**Symptom.** A key was committed as version 203. A restore under the database's own name was killed, and abandoned with `db drop`. The key then read as cancelled, and applied again as version 205.

**Cause.** Keys outlive a drop, but each page of the restore overwrote them at once. The backup had the key as version 1, which an earlier restore had lost. Two more cases had the same cause:

- The overwrite removed a fence, so a delayed run committed after `resolve` had reported it as cancelled.
- A `resolve` during the restore overwrote the imported receipt with a fence. The restore then published the job's rows without its key, and the job applied twice.

**Options.**

| Option | Result |
|---|---|
| Keep the replaced receipt in the entry, and use it if the imported one is lost | Covers the first case only |
| Refuse lookups during the restore, and undo the keys at the drop | The undo is a scan of unbounded length, with its own progress record |
| Store the imported entry beside the live one, and publish all with one record | Chosen: the restore is atomic for keys, as it is for versions |

**Fix.** `KeyEntries` stores an imported entry with the id of its restore. The last page writes a completion record for that id. A key whose live entry equals the backup's, which is the usual case, is not written at all.

**Tests.** Three tests of `AbandonedRestoreTest` failed without the fix, one for each case.

**Cost.** A restore under the own name reads each key once. A key that it changed costs one more lookup.
