# Shortening failovers

**Roofline.** After detection, a takeover needs three store writes in sequence: the seal, the root swap and the
first segment. That is about 120 ms on the `s3` profile.

## Warm against cold standby

The real `Shard` in virtual time, at 1,000 commits/s, on a store whose requests take 10 to 60 ms. The time runs from
the takeover call to the first acknowledged commit, over 21 seeds and phases of the checkpoint.

| Candidate | Median (range), ms | Store requests, median |
|---|---|---|
| Cold: replays the log since the checkpoint | 425 (267 to 566) | 372 |
| Warm: has received the leader's records | 85 (47 to 122) | 44 |

A cold candidate cannot meet 350 ms. A warm one costs the records' bandwidth, and memory for one checkpoint interval.

Real processes confirm it: `bench failover` at 10,000 commits/s on 8 shards, by the method of
[write-policy.md](write-policy.md#method). A cold candidate gets no records and reads nothing before its takeover. Cells
are two runs, at load averages of 55 and 108, so compare the rows with each other and not with the targets.

| Candidate | SIGTERM stall, ms | SIGKILL | SIGSTOP | Commit p99, ms | Node cores |
|---|---|---|---|---|---|
| Cold | 362, 511 | 1,332, 3,210 | 955, 1,337 | 1,021, 2,623 | 5.9, 5.8 |
| Warm | 181, 155 | 511, 810 | 737, 791 | 340, 695 | 5.9, 5.8 |

## Real processes

The first `bench failover` at full load had two problems that virtual time does not show. Reads reached a p99 of 0.7
to 1 s while a leader was paused, and writes stalled for 0.6 to 1.1 s when a restarted node took its shards back.
Each comparison below is three alternating runs on a 32-core virtual machine. Its host withheld up to 5 cores on
average in half of the runs, so only consistent differences count.

| Change | Figure | Before, ms | After, ms |
|---|---|---|---|
| Reads without a leader go to the standby; new standbys read the log a second later; records are applied while seals are in flight | Read p99 during SIGSTOP | 752, 1,047, 936 | 735, 630, 699 |
| The same, in the second comparison | | 828, 935, 621 | 575, 579, 581 |
| Rejected: a busy node hands over one shard a second | Write stall at a rejoin, undisturbed runs | 590 to 724 | 422 to 694 |
| A node runs the commit path on a memory store for 0.7 s before it joins | The same, in the one undisturbed pair | 504, 733 | 285, 358 |

The first three changes were measured only together. Before them, any node with a block read replayed hundreds of
segments from the store, just when the new leaders needed it.

I guessed that a new process was overwhelmed by eleven shards at once. It stalled as long with one, so the cost is
first use of the code. Spacing the moves also kept the node cold until the next failure: the SIGKILL stall rose from
298 and 325 ms to 474 and 605 ms. The commit "Shorten failovers under load" has that version.

Reads during a pause still miss 500 ms. A client waits 200 ms before it suspects a node, the next node waits 100 ms for
the same leader, and the standby then needs two store round trips while it takes over. The SIGKILL stall varied from
0.3 to 1.6 s with the host's load, and none of these changes moved it measurably.
