# fsck passed a store on which no node could start

**Found by** an independent test of operations.

**Symptom.** After the loss of `locations/fingerprint`, `fsck` exited with 0, and each node refused the store as a copy at its next start.

**Cause.** `fsck` never read that object.

**Fix.** It reports the object as missing if the cluster has recorded a fingerprint, and names `varve store adopt`. It does not compare the fingerprint, which differs in an intact copy.
So it passes again once a refused node has created the object anew; that node's message names the same command.

**Test.** `StoreIdentityTest.fsckReportsLostFingerprintUntilAdoption`.

**Cost.** One read for each check.
