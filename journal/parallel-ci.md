# CI in parallel stages

One serial run took 45 minutes on 32 cores.

| Option | Result |
|---|---|
| One Maven build with more threads | A module's tests wait for those of its dependencies, and the slow tests lie along one chain: engine, server, verify, cli, tools |
| **`make` runs stages.** One is the README's `./mvnw verify`. The slow tests run for each module at once, against a quick build in a private repository | Chosen. The longest stages are `verify` and the rule mutations |

With `make`, a run from a new clone took 739 s.

A stage keeps about four cores busy, so the stage count is a quarter of the cores, and two cores run one stage at a time.

Three things had to change for that. `Ports` checked a port and bound it later, so another test JVM could take it meanwhile; it now holds
the UDP port of that number as a lock. The rule mutations walked build directories in which other tests delete files. And the first parallel
run hung in a CSV export: a `COPY` failed, and DuckDB 2.0 waited for its asynchronous writer's task, which waited for a mutex. About 90,000 failing
copies in a loop did not reproduce it. With `async_threads=0`, a breakpoint shows that the task never runs.

## Error Prone's check for ignored futures

`FutureReturnValueIgnored` stays off. It flags 170 statements of the main sources. About 100 are last callbacks such as `whenComplete`, and
most others are Netty's closes and timers, or tasks that are started on purpose. Assigning each to an unused variable would hide the same
exceptions as today. It becomes useful once last callbacks go through one helper that reports their exceptions.

## From 35 minutes to about 10

By release 0.4.0 a run took 35 minutes, and the one timeout that all stages shared had once refused a correct change. The figures below
are CPU seconds, measured on 4 to 8 cores of a busy machine. Every duration for 32 cores is an estimate.

| Stage | CPU seconds | What bounds its duration |
|---|---|---|
| The server's load tests in virtual time | 2,180 | `ManySeedsTest` needs 680 s and `StabilityTest` 660 s, but no single test more than 80 s |
| `verify` | 1,300 | The chain engine, server, verify, cli, tools. It took 666 s on the busy machine |
| `release` | 770 | Three builds and the guides, in turn |
| Slow tests of tools, verify and cli | 760, 530, 310 | Real processes, about 200 s each |
| Rule mutations | 340 | |
| Python tests | 340 for each Python | One process, about 320 s |
| Slow tests of sql, of the rest of the server, and of the engine | 220, 170, 120 | `TypePairTest` took 235 s |

There were two causes, and the second was not expected.

1. **A test class ran on one thread**, and six classes at once. Nine classes of the server now have the tag `cpu-bound` and a stage of their
   own, in which each method and seed is a task for half of the cores. They run in virtual time, so the stage has the lowest priority and
   does not starve the tests that run in real time. Five threads kept at most 2.4 GiB after a full collection, so the heap has 1 GiB for each thread.
2. **`make` does not start stages in the order of the list.** It skips a stage whose prerequisites are running, and returns to it only after it
   has started all later ones. `verify` waited 16 s for the tools, and so started last. The stages now wait for one common target, and
   become ready together. With each command replaced by a scaled `sleep`, that took the run from 819 s to 581 s.

| Option | Result |
|---|---|
| Lists of class names for each stage | A new class could be in no list. A tag and its complement cover everything, and `check-test-classes` verifies that from the logs |
| Splitting the long classes into files | It moves tests for no gain over concurrent methods |
| More forks | Surefire distributes whole classes, so the longest one still takes 11 minutes |
| `verify` without its tests, beside one stage for each module's tests | Chosen for `quick`. The full run keeps the README's command, which is now its longest stage |

A stage's timeout is three times its listed duration, and at least 21 minutes, because any stage may download its dependencies. The durations
are those of a slow host: while its hypervisor took 35 to 55% of the CPU time, stages ran two to four times as long. The longest Spin model then needed 420 CPU seconds.

The newest Python with all dependencies on conda-forge is 3.13: DuckDB has no build for 3.14, and nothing has one for 3.15. That environment
also has newer gRPC, protobuf and Arrow libraries. It found one race: `asyncio.wrap_future` of a finished future no longer suspends, so whether
an AnyIO timeout arrived in `Client.close` depended on the background thread. Each asynchronous call now suspends at least once.

## Latency tests that depend on their seed

All processes of a virtual cluster draw from one random sequence, so one more store request at start-up changes every later latency. Three
tests of the server then failed, which looked like a regression. Release 0.4.0 fails them too, on other seeds:

| Test | Failures in 30 seeds, release 0.4.0 |
|---|---|
| `StandbyTest.newStandbyIsReadyForSecondFailure` | 12, with 252 to 286 ms against a limit of 250 ms |
| `DegradedNodeTest.outlierLosesItsShardsOnceAndRegainsThemAfterTheFault`, with a busy CPU | 11 |
| `StandbyTest.newNodeAcceptsBusyShardsOnlyAfterItsWarmUp` | 8 |

So compare the failure rates of two commits over many seeds before you blame one.

- In the first test, the second failover is no slower than the first. The slowest commit of either took 182 to 281 ms in 20 seeds, so the limit lies
  inside the spread of an ordinary failover. Only a takeover with one round trip less would give it a margin.
- In the second, the node reports a slow host and half of its usual rate a second before its whole delay makes it an outlier, and only then does the
  wait for its eviction begin. An overloaded node now counts as degraded from those two reports, and its rate is a mean of 300 ms instead of 500.
  With the first change 1 of 30 seeds failed, and with both 1 of 100. Later changes made that 2 of 40: a node that had nearly stopped got so few store replies that its wait stayed at 20 ms.
  A slowed node beside calm ones now counts too, and 40 of 40 seeds pass.
- In the third, the planner waited for a new node's warm-up, and only then for 0.5 s without pressure. A read of the revision record in each handover
  then raised the mean time of three moves from 1.99 s to 2.08 s, against a limit of 2 s. The two waits now overlap, and 30 of 30 seeds pass.
