# Large commits kept a neighbor's listings waiting

**Found by** an independent review of the [memory fixes](bug-unbounded-memory.md). On a node with 1 GiB, 12 databases committed journals of 60 MB at once, and a listing of another database timed out after 8 s, three times.

**Cause,** as reported. A commit keeps its pages between its steps, so the commits held all of `index_reads`. Any read of over 1 MiB waited behind them.

**Fix.** Reads of up to a thirty-second of the pool share a reserve of a sixteenth beyond the stage's limit. In three runs of the reviewer's case, each listing then took at most 0.06 s, while the stage held 271 to 285 MiB.

**Test.** `IndexReadReserveTest`.

**Cost.** The pool can be exceeded by one more sixteenth.

## The commits themselves

The reviewer's 12 commits took about 50 s, and of 18 only 6 were confirmed within 60 s. Release 0.3.0 committed the 12 in 7.5 s in one run, and ran out of memory in another.

Between steps, each commit kept the batches that it had finished, and a reservation of up to twice its need. That left `memory_tables` room for one step for each checkpoint. A step now releases both,
and [a blocked read gives up its pages](bug-blocked-commit-kept-memory.md). On three cores for the node, the store and the client, the 12 then took 25 and 28 s, against 49 s before. Beside other tests they took 30, 31 and 50 s,
against 54 s, and all 18 were confirmed within 52 s (one run). No test in the project asserts this rate.

**Left.** Larger reads still wait in arrival order, and the reserve has no shares by database. The node's checkpoints limit the rate of such commits, so more than about 20 still outlast a timeout of 60 s there.
