# A transaction committed after a resolve of its saved request id

**Found by** an independent reading of the core, and confirmed in simulation.

**Symptom.** A transaction began with a saved id, and its commit was refused. The owner then committed under a new id. A `resolve` of the saved id reported the refusal, before and after that commit, so a rerun applied the job twice.

**Cause.** Only the Java client compared the two ids, and it had to allow another one after a refusal, which uses the first up. The leader did not connect them.

**Fix.** It changes R9. The leader records such a commit under both ids, in one decision. A `resolve` of a refused id marks its entry, and the commit is refused after that mark, a cancellation or another run's commit.
The two decisions are in one log, so a `resolve` either finds the commit or precedes and stops it. As with a key, a refused attempt reports the job's commit once there is one.
Refusing every other id was rejected, because the staged blocks of a refused transaction could then never commit.

**Tests.** Two in `TransactionIdentityTest`, with rule mutations.

**Cost.** A `resolve` of a refused id writes a record.
