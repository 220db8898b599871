# The backup of a database silently lacked its branches

A review of the manual found it: `backup create DB` exited with 0, and a restore had none of the commits on that database's branches.

Such a backup holds the entries of one name. Restoring a branch beside it would need the renumbering and the updates of a copy to follow blocks that both share, which was not built.
The command now fails before it changes the destination, and names the branches, unless it has `--without-branches`. It checks again in the snapshot that it copies. A cluster's backup holds branches.

`BranchCommandTest.backupOfTheParentHasThePublishedBlocksAndNoBranch` shows it.
