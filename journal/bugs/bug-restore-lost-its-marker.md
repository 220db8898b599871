# A cluster restore asked for a rerun that it then refused

**Found by** a second independent test of the operator's tools, from reading the code.

**Symptom.** The destination was emptied during a restore, which failed with "run the command again". The next run refused the store as not empty.

**Cause.** The object `restore`, which lets a run continue, was lost too, and the objects written afterwards remained.

**Fix.** A restore creates that object again before it verifies the destination. One that is killed between the loss and that write still needs an empty store, as its rerun says.

**Test.** `BackupDestinationTest.restoreThatLostItsMarkerTooCanRunAgain`, which failed without the fix.

**Cost.** One more write and its read-back.
