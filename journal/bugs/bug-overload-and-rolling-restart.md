# Two failures of large runs, checked again

Earlier benchmarks had uncertain commits on 44 starved nodes, and failed commits in a rolling restart whose fix had run only in virtual time. An independent stress test made a small version of each,
with four nodes on one machine. Both pass on 0.3.0 too, so they show no regression, and do not prove that the large failures are gone. The large runs were not repeated.

Each ran once, after the memory fixes and before those of the [client's window](bug-backlog-starved-in-window.md), at a load average of 40 to 120. Each also passed without its fault.

| Case | Result |
|---|---|
| 1,500 commits/s of 64 KiB for 30 s, on new nodes that share one CPU | 21,288 committed, 4,742 failed without effect, and none was uncertain. The slowest took 54 s |
| Eight restarts 4 s apart, at 2,000 commits/s | All 140,001 committed. The slowest took 1.7 s |

The histories had each acknowledged commit once.
