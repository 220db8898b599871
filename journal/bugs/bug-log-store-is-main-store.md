# Another cluster's main store was accepted as a zone

**Found by** an independent test of the operator's tools, as a lead from the code.

**Symptom.** A node chose such a store for its stream. The other cluster would list segments whose stream records it lacks.

**Cause.** A zone was compared only with the node's own stores.

**Fix.** `LogStoreCheck` refuses a store with a `cluster` object. So does `ZoneCheck`, for one that was down at the start.

**Tests.** `LogStoreCheckTest.refusesMainStoreOfAnotherCluster` and `ZoneFailureTest.mainStoreOfAnotherClusterIsNotChosen`. Both failed without the fix.

**Cost.** Two reads for each zone and process.
