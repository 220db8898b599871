# A keyed HTTP request committed after a move, although `resolve` had cancelled it

**Found by** reading the [journal](../tenant-moves.md), which had accepted it.

**Symptom.** A keyed request was delayed, the source answered "cancelled" for its key, and the tenant moved. The request then committed in the new cluster.

**Cause.** A backup held only committed keys. R89 made up for the missing fences with `run_start`, which HTTP callers rarely send.

**Fix.** A backup of one database marks each fenced key. Its restore or update fences that key at the target's current position, unless it has a commit there (R89). A fence only stops runs, so an additional one is safe.
A copy without the final version reports such a key as not found, because the source may have committed it since.

Superseding every keyed request without a position would need no backup, but would refuse each first attempt of a plain `curl` commit to a moved tenant, forever.

**Tests.** `MovedKeyTest.cancelledKeyStaysFencedAfterTheMove`; `keyThatTheSourceCancelledStaysFencedInTheCopy` and `copyWithoutFinalVersionReportsNoKeyAsCancelled` in `CopyScenarioTest`, and a rule mutation.

**Cost.** One entry in the backup for each fenced key. To run such a job over HTTP after the move, the request needs an id that names the new cluster, as after any restore.

## What the old cluster cannot know

After its last backup, the source still gives a plain error for a key, and "cancelled" for a `resolve`, although the new cluster may commit that key. A request without `run_start` that was sent to the new cluster is then not stopped either.

No message goes from the new cluster to the old one, and a backup only reads the store. So the source's state is the same whether its tenant was moved or only archived, and it must answer both alike.

| Option | Verdict |
|---|---|
| Answer "uncertain" for every unknown key of a read-only database | The worker loop of the manual would never end on an archived database. After the drop that ends a move, the name looks like any dropped one, so the plain error returns |
| Answer "superseded" | The same |
| The operator tells the source where the tenant went | It works only if nobody omits that step, and is a new command |

So an answer speaks of the cluster that gave it, and `database_read_only` says so. `MovedKeyTest.oldClusterDeniesNoKeyThatTheNewOneCommitted` is expected to fail.
