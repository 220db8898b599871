# Leads about failover and overload

| Lead | What was tried | Result |
|---|---|---|
| Commits timed out in one of ten runs on eight machines, with slow keys | `bench disturbance --events slow_keys`, once, with three nodes on six shared cores at 500 commits/s | Not reproduced. No call failed, and the slowest commit took 0.9 s. A [full simulator](bugs/bug-benchmark-on-full-simulator.md) cannot be ruled out for the old runs |
| Under slow keys, the clients' buffers filled, and a read took 20 s | The same run | No buffer filled at that rate. A read took 22 s, and succeeded. It was not traced: an index page and a block have one key each, and two slow keys in sequence would explain it |
| That read of 22 s | Virtual time, with the same load and a sixth of the keys 10 s slower, on three seeds of this release and of 0.3.0 | Not reproduced: no read took 11 s. The virtual store has no server marker (R30) |
| The exit check runs once | Virtual time | [Fixed](bugs/bug-exit-check-ran-once.md) |
| Evictions for a partial loss of the store have no limit | Virtual time | [Limited for listings](bugs/bug-partial-store-loss.md) |
| Uncertain commits on 44 starved nodes, and failed commits in a rolling restart | [Small versions](bugs/bug-overload-and-rolling-restart.md) of both | Not reproduced |
| One read failed in `bench operations`, with a retention of 25 s | Only a reading of the benchmark | It reads a worker's last block at the version that added it. In a run of 44 s, that version can have expired, which is a true error. Not confirmed |
| Calls starve in the client's window, in two ways | Virtual time | [Fixed](bugs/bug-backlog-starved-in-window.md) |
| Block reads share a zone's permits with the marker checks | Virtual time | [Fixed](bugs/bug-block-reads-stall-zonal-log.md) |
| One hung listing stalls a stream's readers | Virtual time | [Fixed](bugs/bug-gap-taken-for-end-of-log.md) |
| A node that loses a part of the store is never evicted | Virtual time | [Fixed for reads and listings](bugs/bug-partial-store-loss.md) |
| A restarted node on a machine with a load average of 60 refused a drop for 60 s, because it could not reach the leader | Virtual time | [Fixed](bugs/bug-paused-first-probe.md) for 12 nodes. Not reproduced with three |

## Not isolated

| Observation | What was tried |
|---|---|
| On a machine with three times as many runnable threads as cores, `bench fleet --lost-share 0.05` once counted a commit as uncertain | The run's length fits a call that outlasted the generator's wait of 30 s, which is half of the client's timeout. In such an overload the median commit takes 2 to 4 s, and a lost message is re-sent only after twice that plus 2 s. Further runs took up to 19 s for a call, and 16 s on 0.3.0, without an uncertain one |
