# Baseline

The tag `baseline` is commit f1dba0fe9fab, the first at which the demo and `bench` ran from start to finish.
Nothing in it was profiled or tuned.

`bin/varve bench fleet --duration 10s` (15 s of warm-up at that commit; scaled blocks), three runs on an
otherwise idle 32-core AMD EPYC virtual machine with JDK 17:

| Run | Commits/s of 40,000 | p50 ms | p99 ms | Failed or uncertain | Writes a commit | Commits per node CPU second | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 29,580 | 3,168 | unbounded | 15,891 | 0.038 | 2,000 | 0 |
| 2 | 27,825 | 4,004 | unbounded | 46,733 | 0.019 | 1,902 | 0 |
| 3 | 40,172 | 86 | 378 | 0 | 0.075 | 2,840 | 0 |

Nodes used 14 to 15 cores and the generators as many, so the machine was saturated and two runs never
caught up. One store write had a p99 of 115 to 126 ms in the same runs. The first job is CPU time, not policy.
