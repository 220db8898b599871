# `store adopt` compared no key of a cluster with a provisional id

An independent test of the operator's tools moved a cluster that had been upgraded from 0.3.0. The adoption accepted a copy without any block, and retired the original.

Nodes may run on a store of an earlier release before its adoption, so its roots differ from its original's, and only the stream records were compared. That check was chosen by the provisional id, which every later copy inherits.

It is now chosen for each old store: only one that just 0.4.0 has recorded gets it. It also requires the shards' objects, and every segment that the copy has not consumed.
If the copy's own nodes have deleted one of those objects, the adoption cannot tell that from an omission, and needs `--roll-back`.

`LegacyCopyTest.incompleteCopyOfAStoreWithAProvisionalIdIsRefused` and `copyWithRunningNodesIsAdoptedOnlyIfComplete` show it.
