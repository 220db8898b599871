# A benchmark for many machines

## The problem

The intended load has 300 hosts that share 12,000 databases. With `--endpoints`, each generator had databases of its own, so no tenant had workers on several hosts.
The generators were aligned by their wall clocks, a failed run printed no figures, and nothing showed where a run's time had gone.

The machines share no files and cannot run commands on each other. They reach only the nodes and the simulators. A full run is expensive, so it must explain its result the first time,
in about 100 KB for each machine. [full-load.md](full-load.md) has the runs.

## Coordination and verification

These options were compared by estimate, not measured.

**Barriers are objects in the first simulator.** Barriers in a Varve database would fail exactly when the cluster collapses, which is when the report matters most. A start time would need equal clocks.
At first each machine listed the arrivals, which for 350 machines is about 50 MB/s from one simulator. Now one machine lists them, and the others poll one small object. That object also names
the hosts that remain, so all agree on who was lost.

**The hosts verify, and the merge adds up.** Five minutes at the full rate leave 13 million records of 72 bytes, or 930 MB.

| Option | Assessment |
|---|---|
| The merge reads all records and the store | The machine that merges would need a route to the simulators, which would have to outlive the run |
| The reports hold all records and all histories | Gigabytes to copy, and a second verifier that works on files |
| Each host gets all records of some shards (chosen) | It uses the existing verifier, and reports are small. It costs one object for each pair of host and verifier, spread over all simulators |

**A lost host takes its records with it.** A version that no record explains then counts as that host's, but only if its content hash is new. So a second apply, or the effect of a commit that a survivor
saw fail, is still a violation. What cannot be detected is the loss of a commit that only the lost host saw acknowledged, if no later version or read showed it.

**Order across hosts needs no synchronized clocks.** Each host reads the first simulator's clock every 5 s, and widens each request's interval by what those round trips leave open.
On real machines that was at most 23 ms, so a read that is stale by less can escape. Wall clocks would have made a violation depend on NTP.

**The link's capacity is a required option.** A virtual interface reports no speed, or one that it does not reach.

## The stages of a commit

Histograms on the nodes cannot tell which stage made the slowest 1% slow, and sampling one commit in a hundred leaves too few of those. So each commit asks for its timing in the response,
and a worker sums the stages by latency bucket, second and leader. Any percentile's stages then survive a merge. The cost of the timing on the node was not measured by itself.

## Several windows in one run

Starting 372 machines, warming them up and verifying takes three minutes, so one run has a calm window, one with preemptions, and two with faults. Each has its own histograms, reference writes and bill.

A real power loss would also kill the host's worker, whose records the verification needs. So a tenth of the nodes get SIGSTOP, and SIGKILL 8 s later. Their kernels still acknowledge packets meanwhile, so this does not test TCP's retransmissions.
That fault has a window of its own, because a partition in the same one would leave open which of them caused a failure. The merge is told which hosts were partitioned. Guessing them from their errors would excuse the errors that it should find.

On four hosts in network namespaces at 80 commits/s, a partition of one host for 10 s failed no commit. Its slowest took 13.6 s, and that of the other hosts 0.84 s (one run).

## The time of the verification

On 300 hosts, the median host verified its 49,000 commits in 30 s, and four had not finished after 95 s. I had planned to split large shards over hosts. But the verifier mostly waited:
a store reader searches for the end of the log before each page of 1,000 entries, each of those listings asks all 72 simulators, and a database's pages were read one after another.

| Change | Versions; of the largest database | Before, s | After, s |
|---|---|---|---|
| Reads and listings are cached, once all nodes are dead | 425,000; about 175,000 | 15.6 | 7.3 |
| Six ranges of a history or a table are read at once | 1,442,000; about 930,000 | 24.2 | 11.5 |

Each figure is one run with eight simulators on loopback, on four cores of a busy machine. Both sides checked the same versions and samples. If a host is lost, its node may still write, so that run has no cache.

## What went wrong

| Symptom | Cause | Change, and its gain by itself |
|---|---|---|
| After a takeover, checkpoints failed forever. Delayed reads and repacking were retried for a minute | The simulators discarded 15 of 16 bodies after 10 s, and a new leader reads the footers of recent packs | A discarded body keeps its last 128 bytes. `bench machine` now discards nothing |
| In a collapse, simulators grew by 100 MB/s | Segments were never discarded, and nothing trimmed them | `--deduplicate`: 5.3 GB of objects took 0.32 GB of heap, for 0.06 cores at 114 MB/s (one run on loopback) |
| Listings took over a second | A store of 48 servers was listed one server after another, and a seal waits for a listing | All at once. With three leaders killed in one run each, on loopback, the slowest commits fell from 1,306-1,378 ms to 316-712 ms. With 10 servers on starved CPUs, one run each showed no gain: 660 ms before and 927 after |
| All machines waited for the verifier of the busiest database | Each sample of a block costs a store reader several listings | Samples run concurrently, and a database has at most about 128. That cap took 1.4 million versions from 40 to 21 s, on four cores (one run each) |
| A worker stopped for 8 s | Probably the growth of its heap, whose new pages the JVM touches in a pause | A fixed heap that holds a minute of commits |
| A collapsed run had no latencies for 65 s | Workers wrote them after their last reply | They write them a second after the window, and then at doubling intervals |

Deduplication cuts bodies where a rolling hash says, because blocks lie at any offset of a segment. It first compares with the chunk that followed the previous one last time, so it hashes
only the bytes around each block's unique header.

The simulator has no easy saving left. At 114 MB/s it used 0.42 cores, of which hashing and copying the bodies were a ninth. The rest is spread over system calls, wake-ups and HTTP.

The thresholds for saturation are assumptions.
