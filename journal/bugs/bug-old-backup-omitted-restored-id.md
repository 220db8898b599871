# A commit in an old backup could run again

A backup of an earlier release may state no horizon (R8), so its restore uses the time of the oldest id that it lists. That assumes that the list has every later commit.
It does not if release 0.4.0 had itself restored the database from a backup of 0.3.0: the ledger then lacks the restored commits, and can hold the refusal of an older id.
Release 0.4.0 covered those commits with the time of the restore, which is [gone](../cluster-ids.md).

A review of that change found it. `RestoredOutcomeTest` gives the pages of a backup such a list, and the re-sent commit applied twice.

The restore now records every bare UUID in the backup's manifests as uncertain, and not only those from after the backup's start. That costs a ledger entry for each such version, until the ledger is trimmed.
Ids that name a cluster occur only in backups that state their horizon. Using the backup's time as the horizon would have cost nothing, but a wrong clock then stops new bare UUIDs.

That left the unlisted ids without a manifest: those of expired versions, tags and expiries. So the horizon is now the backup's start after all, but at most the later of the
leader's time and the oldest listed id. A clock that was ahead still stops no new id. Such an id can run again only if, in addition to the chain of restores, a clock is wrong.
The same holds for a backup of 0.2.0, which lists no ids, and for a horizon that 0.4.0 stated without its own restore.

The old backup holds nothing that identifies such an id, so both of those repairs are gone, and the restore reads no clock:

| Backup | Horizon of bare UUIDs |
|---|---|
| Of this release | The one that it states. It states another for ids that name a cluster, so that a copy of a copy still runs those |
| Of an earlier release, with a list, of a database that was never restored | Its oldest listed id. Releases 0.3.0 and 0.4.0 omit only older ones |
| Any other | Unbounded |

Every release has recorded a restore in the database's entry, which the backup copies. Refusing bare UUIDs after every old backup would have been simpler, but would stop
HTTP workers after the usual restore of a 0.4.0 backup. The later of two clocks would stop nobody, but P3 must not depend on a clock. So in the last case the leaders
refuse every unknown bare UUID in that database.
