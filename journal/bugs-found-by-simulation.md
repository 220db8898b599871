# Bugs found by simulation

## In the product

The tests are in `RegressionTest`.

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| 1 of 20,000 seeds | A read returned a version 0.6 s before it was durable, and a later read returned an older one (R3, P2) | A store read waited for an index page while its node took over. The new leader took the same index object, and the read resumed on records that were not durable | With reads pending, the leader builds its own index | `storeReadThatOverlapsTakeoverSeesOnlyDurableVersions` |
| 11 of the first 1,400 seeds | A commit failed with "Object ... is referenced but does not exist" on an intact store | A deposed leader read index files that its successor had merged and deleted. Clients do not retry `CORRUPT_DATA` | The leader reads the root before it reports a missing file | `deposedLeaderDoesNotReportReclaimedIndexFileAsCorruption` |
| Reading the client, then a scenario | A transaction had committed, but repeating its uncertain commit threw a plain `UnavailableException` (P3) | The second call had a new request id and no doubtful attempt of its own | Until a refusal fences the earlier commit, a commit that is not admitted throws the earlier uncertain outcome | `repeatedTransactionCommitIsUncertainWhileEarlierOneIs` |
| 1 of 1,500 seeds | A new client's call gave up before its timeout | It shared the discovery request of an earlier call, and its deadline | The call starts another discovery | `callThatSharesDiscoveryKeepsItsOwnTimeout` |
| 1 of 100,000 seeds | A shard had no leader for 14 s after all faults had ended | A candidate waits four median write latencies for a competitor to swap the root. The competitor was dead, and a pause had inflated the median | The wait is at most 1 s | `takeoverAfterSlowWritesDoesNotWaitLongForDeadCandidate` |
| 3 of 100,000 seeds | Abandoned transactions were still open after five minutes, while the leader read 1,000 index ranges a second | A clean-up step loaded the pages of 256 timers but had room for one journal entry, and expiries queued behind it. The simulation's 32-byte steps amplified this | A step selects about twice as many timers as the previous one completed. The smallest step is 256 bytes. The first change alone cuts the index reads for 100 abandoned transactions from 25,072 to 5,619 | `cleanUpOfManyJournalsDoesNotLoadEveryTimerInEachStep` |
| Any seed with failing reads | A stack trace on stderr for each failed block read | Caffeine's `AsyncCache` logs failed loads | A plain cache of futures | `failedBlockReadLogsNoStackTrace` |

No seed lost a commit or applied one twice. Reusing the first request id would also have
fixed the transaction bug, but a caller who resolves that id and then commits again would have been refused.

## A stale log position

A leader reports its log position without a store request (R10). In 1 of 20,000 seeds, one that woke from a 30 s pause gave a
keyed call an old position, and an earlier fence superseded the call. P3 allows that outcome, but the checker did not.

| Option | Verdict |
|---|---|
| Read the root before reporting the position | It adds a store read to the latency of every keyed commit |
| Send a superseded call again with a new position | Unsound: the client cannot tell whether the fence preceded the call, so a paused worker could commit after a `resolve` |
| Keep the highest position in the client | It misses the fences of other processes |
| Document the case, and accept it in the checker | Chosen |

The checker accepts it only if a fault preceded the refusal and the call began before healing, once for each process and
database, and counts it as `stale_log_position`. A client that always sends position zero is now a rule mutation, and fails at
seed 4. The test for that found an older gap: a superseded call counted as a possible fence, so it justified all later ones.

## In the simulation

The first 100,000 seeds found nothing in the product beyond the bugs of the first few thousand. The second 100,000
added long runs, and found two more. Both missed the read before durability. It appeared after reads began to go to the store
during a takeover, which probably widened its window, so a clean batch says little about later code.

Breaking rules on purpose showed more gaps than additional seeds did:

- 100 seeds did not notice a leader that skips the root read (R12). A partition in which the deposed leader's log
  requests also hang was added for it, but 100 seeds still miss it, and only its scenario test notices.
- Two scenarios delayed only the first copy of a write. When the leader began to send several copies at once, both
  failed on correct code, and so appeared to detect every mutation. The mutation run now starts with the unmutated code.
- No scenario noticed a candidate that accepts an invalid walk (R6), because a later check stops it from leading.
  The store now verifies that each new epoch in a root lies on the chain.
- Multi-step commits and listings of several pages were out of reach of tiny workloads. The step size now follows the
  index options, and the network shortens pages.

The other failures were attributed to the checks or to the settings:

| Report | Why it was wrong |
|---|---|
| Garbage remains | It was sampled at doubling ages, in phase with the sweeps that create it. It is now sampled at a fixed interval |
| "Expired" within the ledger retention | After a backward clock jump, the checker gave a transaction a negative age |
| The client gave up early | Corruption is not retried, and a staging call reports the timeout of an earlier batch |
| Equal content was not replayed (seed 6823) | The two commits had equal blocks, but only one changed an offset. The checker ignored offsets, so it would also have accepted a replay that omitted the change |
| Nodes disagree on the placement | A terminated node had exited late and was not restarted |
| Unexpected exception | A heartbeat write is cancelled on purpose, and fsck ran before the store was initialized |
| A timeout after healing | An 8 KiB request budget or a 16 KiB index cache, with a 2 s timeout or the data of a long run. Judged from the settings and the error, not from a trace. Long runs now have a 30 s timeout and a normal budget |

A review found that three of these corrections accepted too much:

| It accepted | It now requires |
|---|---|
| Any `CORRUPT_DATA` before healing. Only the virtual network checked the cause, so a fault test would have missed the deposed leader's false report | An earlier fault that damages reads |
| Any early uncertain outcome of a staging call or savepoint | A whole timeout since the owner's first batch or last rollback |
| An age of zero for a saved request id from the future | The true age. A transaction call uses the older of its two ids |

### Timeouts after healing

The cache explanation was tested later. The budget explanation is still unconfirmed.

| Experiment | Result |
|---|---|
| A third run of 100,000 seeds | One failure, with a 16 KiB cache, 128-byte pages, the import mix and a 1.7 s timeout. In its trace, the leader kept writing segments and read 642 index ranges in 1.8 s. Both commits succeeded, after 1.8 and 1.9 s |
| 400 long runs with the former timeouts and budgets | One failure, with the same cache, pages, mix and timeout. Both commits succeeded, after 2.2 and 3.8 s |
| 100 seeds with the first failure's settings and a third of its timeout | 9 fail with the 16 KiB cache, and 1 with 16 MiB |
| 300 long runs with the 8 KiB request budget | No failure, so there was nothing to trace |

So these commits were slow, mostly from cache misses, and not blocked. The check and the settings are unchanged. A fourth run
of 100,000 seeds passed, but only after a new workload action had changed every history.

Adding staged rewrites to the workload reproduced the timeout at seed 5. Logging the cause of each cache miss found two
real weaknesses, and neither was the commit's own:

| Weakness | Evidence | Fix |
|---|---|---|
| A flush or merge between two attempts of an index read sent it back to its first key, from where it again loaded one page a round trip | With a flush every 6 round trips, a reader of 10 ranges had not finished after 20 flushes | A retry loads the remaining reads of its furthest attempt in parallel |
| A sweep looked up one listed object a round trip | Up to 36 attempts for one page of a listing | It prefetches all of them |

The commit itself was waiting behind other stepped commits of its database, each of which reloaded its pages at every step.
Seed 5 failed again after the two fixes. Now a step inherits the pages and the reads of its predecessor, and the seed passes. With
every setting at its worst (16 KiB cache, 128-byte pages, 1.5 s timeout, 4 calls a worker), 2 of 1,200 seeds timed out without
this change and none with it, which is too few to prove that the timeout cannot recur.

The next 100,000 seeds had no such timeout, but one of another kind. In seed 49695, hung store requests had made a leader's
median read latency about 10 s. Its reads of `root` are a quarter of that median apart, so 20 s after the faults a request for the
latest version still waited 2.5 s, and so few reads hardly changed the median. The medians that set timers are now at most
16 times the latest sample.

## An uncertain outcome before the timeout

A call that is only ever shed ends before its timeout, so that no last attempt leaves its outcome uncertain. In seed 2362, the only
failure of seeds 1 to 3,000, a restore with a saved request id ended so without one attempt. An earlier process may have sent
that id, so the outcome was uncertain anyway, and the early end only discarded time in which the call could have succeeded.
The comparison with an existing commit and a commit after an uncertain attempt had the same defect.

Now a call ends early only if non-admission or a resolve makes its outcome certain. Resolving every shed call was not tried:
it would also cancel the request id of a transaction that can still commit its staged blocks.

## A backoff without a competitor

A node stops its stream on the main store when its log stores answer again. Its shards treated that as a lost election, and waited
for a backoff that earlier faults had increased. In seed 18607 they had no leader for 1.9 to 5.8 s. A voluntary stop now has no
backoff, and in the same run they have a leader after 0.12 to 0.20 s.
