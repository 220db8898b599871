# A prefix's retention expired the history of a moved or restored database

An independent test of the operator's tools moved a tenant without a retention into a cluster with one for all names. Only its latest version remained, seconds after the update. The manual admitted the same for a plain restore.

A move stored only the settings that the source had, and a restore stored none, so the others fell to the prefixes.

A move now also turns off each setting that the source lacks and a prefix has. Storing all of them would have exempted the tenant from every later prefix. Automatic compaction stays
on beside a retention, because `off` would also stop the erasure of marked rows. A plain restore keeps the source's retention if a prefix has a shorter one and the name has none of its own.
It never sets a shorter one, which would expire most of an old backup at once. A backup from before 0.5.0 has no policy, and counts as `forever`. A staging copy keeps its own policy, as before.

`TenantMoveTest.prefixOfTheNewClusterExpiresNoVersionThatTheSourceKept` shows both.
