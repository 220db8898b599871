# `backup restore --update --as` overwrote a production database

An independent test of the operator's tools swapped the two names of a staging refresh. Production got the staging copy's rows, lost its tags, and counted as a staging copy, which the next refresh dropped.

The check for a database in use was skipped for every `--as`, although the target need not be a staging copy. With `--as`, an update now changes only a database that was restored from one of the backup's name.

`TenantMoveTest.updateUnderAnotherNameRefusesADatabaseThatIsNoStagingCopy` shows it.
