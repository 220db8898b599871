# Two endpoint lists of a partitioned store were both accepted

**Found by** a second independent test of the operator's tools, as two finds.

**Symptoms.** After a server was moved, nodes with the old and the new list started together. Both lists stayed valid, and 8 of 16 databases lost commits.
A list that mixed a copy's servers with the original's was accepted too, and then locked the original out.

**Cause.** [The generation](bug-partition-identity.md) was a counter, so a server and its copy could reach the same value.

**Fix.** Each server gets a random nonce for each generation, and the swap that completes the first server's marker lists them all. So only one list completes. A server also keeps its previous nonce, by which it is verified while the next generation is pending.
Its nonce starts with that of the first server, and the servers are marked in order, so the second server decides between two copies of the first.
The suggested fix, that only its writer completes a pending marker, was rejected by argument: hundreds of starting nodes would keep displacing each other.

A copy that no process has opened is still accepted in place of its original, because that is how a server is moved.

**Tests.** `PartitionLayoutTest.acceptsOnlyOneOfTwoListsThatStartTogether`, over 300 interleavings, and `refusesTheServerOfACopyWithTheSameGeneration`. Both failed without the fix.

**Cost.** The markers gain a field. A process's first write waits for three round trips to each server in turn. Not measured.
