# A node that paused during its first probes refused a leader's shards for a minute

**Found by** an independent review, in one of four runs on a machine with a load average of 60. It kept no logs. The 60 s matched the slowest probe interval, which led to the cause.

**Symptom.** A restarted node answered mutations with "This node cannot reach HOST, which leads shard N", although the network worked.

**Cause.** A node discards a probe that overlapped its own pause, and forgets its suspicions. An overdue node is probed again at once, but only if it has answered before or is suspected.
A node whose first probe had been discarded was neither. It stayed overdue, and so counted as cut off, until its regular probe. For a node that is no neighbor, that comes once a minute.

**Fix.** Such a node gets another first probe as soon as the previous one has ended.

**A wrong guess.** Losing a third of all messages, or only those to one node, reproduced nothing in 25 seeds: a witness then answers, which counts as an answer. The first probes and their witnesses must all fail.

**Tests.** Three of the four cases of `RestartedNodeTest` with 12 nodes failed without the fix. With three nodes, every node is a neighbor, and 35 seeds did not fail. The size of the review's cluster is not recorded, so its run may have had another cause.
