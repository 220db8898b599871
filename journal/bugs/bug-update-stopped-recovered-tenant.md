# An update in the wrong direction stopped a tenant that had once been restored

An independent test of the operator's tools swapped the clusters in the first step of a move. The live tenant lost its newer tag, and refused all commits.

A database from a plain restore may still be updated, and the guard took it for an unused one for good. It now counts as in use once this cluster has committed a version or created a tag in it.

`TenantMoveTest.updateRefusesARestoredDatabaseThatHasBeenUsed` shows both cases.
