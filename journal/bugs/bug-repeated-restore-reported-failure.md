# A repeated restore failed after it had succeeded

An independent test of the operator's tools killed `backup restore` after its last page, and ran it again. That exited with 1, and blamed another database for the name. A cluster's restore had the same window.

The last step discarded the id of the backup. The database's entry and the object `cluster` now keep it, and a repetition succeeds without a change.
Like a keyed commit, it does so after later commits too, and says that it is a replay. A drop or an update ends that.

`TenantMoveTest.repeatedRestoreSucceedsAndKeepsLaterCommits` and `BackupCommandTest.repeatedRestoreOfAClusterIsAReplay` show it.
