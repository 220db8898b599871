# `--store` ignored the cluster id of the connection string

An independent test of the operator's tools passed a forked copy as `--store`, beside production's connection string. `db list` and `backup create` succeeded with the copy's old data.

The store was checked only against `--cluster-id`. It is now checked against the id that either option or its variable names, as a node is.

`StoreIdentityTest.commandWithConnectionStringRefusesStoreOfOtherCluster` shows it.
