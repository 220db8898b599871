# A black-box audit of the promises

## Problem

The checker in `varve-verify` may share the engine's assumptions. This audit took the promises from the manual and the
public Javadoc, and checked them with a separate harness, which is not in the repository.

## Promises

| Source | Checked |
|---|---|
| P1 | Every acknowledged commit is in the final history at its version. No later read or commit is behind it |
| P2 | Versions are consecutive. Both tables of a snapshot equal a replay of the history, also with commits that add and remove 40,000 blocks. Expected versions, expected metadata and unchanged tables hold |
| P3 | No job applies twice, or after a plain error, including overload, cancellation and a closed client. A repeated key or saved id gets the original result, marked as replayed. Other content is refused. `resolve` is final |
| P4 | Blocks have the bytes that were sent. `fsck` passes |
| P5 | Reads with the default timeout succeed during faults and floods, and `--store` reads succeed with no node |
| Blocks | A commit's ids are consecutive. Concurrent scans are complete and in order. Only a live block can be removed |
| Transactions | Atomic commit, rollback, abort against commit, fencing by resume. A lease expires, and never early |
| History | A watch has no gap or repeat. A restore equals its target. Diffs and time selectors agree with the history. Only untagged versions below the horizon expire. Keys and version numbers outlive a drop |
| Tables | An interrupted, repeated import adds its rows once, across compactions |
| Interfaces | Exit codes, also after SIGTERM, and HTTP statuses agree with the effect. An oversized message or metadata is refused |

Not checked: ledger expiry, reclamation deadlines, the other limits, type inference, row deletion, export, security, monitoring and speed.

## Method

Three Java processes, one with a 700 ms timeout and one that is killed repeatedly, log each call before and after it, as do
HTTP and command-line callers. Three nodes with 8 shards also serve `fleet`, and the simulator cycles through 17 kinds of fault.
Each of the 42 checks detected a record that was altered to violate it. Every run reached multi-key slots, and all but one overload refusals.

| Setting | `fleet` | Node faults |
|---|---|---|
| One busy machine, 70 s | 500 commits/s | Drawn from kill, pause, rolling restart, loss of all nodes and an inbound partition. With a flood: kill, pause and SIGTERM, with one CPU a node |
| Five machines, 85 s, two cores a node | 5,000 commits/s | Power loss, pause, SIGTERM, a 90 s clock jump, and two-way, one-way and store partitions |

A flood offers 20,000 or 30,000 commits/s in bursts of 12 s, alternately to 16 databases and to one.

## Results

| Commit | Machines | Scenario | Recorded calls | Flood commits: offered, acknowledged | Violations |
|---|---|---|---|---|---|
| 7b77a9d | 5 | Flood | 14,151 | 1,972,613, 242,692 | 0 |
| 7b77a9d | 5 | 409 for overlapping writes | 13,821 | | 1, the exit code below |
| 94ee4db | 1 | Default | 14,924 | | 0 |
| 94ee4db | 1 | 409 for overlapping writes | 15,899 | | 0 |
| 94ee4db | 1 | Flood | 8,970 | 912,672, 702,768 | 0 |
| ec5a578 | 1 | Default | 35,878 | | 0 |
| ec5a578 | 1 | 409 for overlapping writes | 36,402 | | 0 |
| ec5a578 | 1 | Flood | 22,771 | 1,082,629, 1,019,479 | 0 |
| ec5a578 | 5, with four cores a node | 409 for overlapping writes | 31,744 | | 0 |

In the second run, which had no flood, 37% of the `fleet` commits failed without effect. The client of that commit failed throttled calls after 4 s.
At ec5a578, on the larger nodes, none of 415,115 failed.

| Finding | Cause | Fix |
|---|---|---|
| P3: `varve commit` exited with 143 after it had committed | The shutdown hook took a finished command for a normal exit | The hook checks which thread began the shutdown. With SIGTERM timed to the output, 3 of 36 runs failed before and none after |
| P5: a scan failed at its timeout on nodes that served only scans | Each block read decoded all 40,000 ids that its version had removed | Reads skip the manifest's deltas: 270 to 13,000 blocks/s, in single runs |
| The same scan was re-sent and refused | Its window grew to 8,192 reads at any latency. This was the first guess, but it only amplified the cost | The window stops growing at a latency of 1.5 s |
| P5: `--store` failed during a store outage of 1.5 s | The first read, of `cluster`, got only five quick attempts | It is retried like a node's |
| Intact objects were reported as corrupt | The last of five failed attempts decided the error | Corruption is reported only if every attempt read damaged bytes |

Two reports were errors of the harness: `fleet` and `sql` started while no node ran, and ended at the documented connect timeout.
Faults now wait for `fleet` to start, and the checker accepts that one case for `sql`.

## The S3 adapter

Compared by reading with the SDK's source and excerpts of the S3 documentation. No error was found in signing, conditions,
checksums, `DeleteObjects`, status codes, encoding or host name verification. Each new connection resolves the host
through the JVM's DNS cache. Two risks to latency remain:

- Credentials are resolved on an event loop. If background refresh fails until they are stale, the SDK blocks that loop.
- Idle connections are kept for 15 s. Reports put S3's limit at 5 or 20 s. A request that races with the close is retried.

## Changed tests

| Change | Judgment |
|---|---|
| `OutcomeCheck` ignores expected metadata in a replay | Correct for a key (R10). For a request id, `VersionLog` still reports it. A new test shows both |
| The deposed leader's writes are held in `FailoverTest` | Stricter: only the root read can now refuse the read (R12) |
| `TransactionTest` waits 250 ms instead of 500 | As strict if the steps have begun, which it now asserts |
| Idle requests may be 1.5 times those of one database | Looser, and the cause was not the seed: all seven seeds had 13 to 34% more, mostly copies of log writes. Without hedging the excess is 2 to 6 requests, and the bound is now 7 |
| A batch's cost may grow by 10% instead of 5% | Looser. With a fixed latency it is now 3% over three quarters of the distance. The index bound went from 2.5 to 2.1; seven seeds give 1.5 to 1.9 |
| A drop may leave a seventh of the index instead of a twentieth | Looser, but the old bound held only for some seeds. Up to 10% stays indefinitely in merged sections that share a file with a live one. Live sections must now be below a fiftieth |
| `RetryPolicyTest` is removed | `SaturationTest` checks its replacement through the client |
| Three real-process tests are tagged `slow` | Unchanged, and CI still runs them |
| `RpcTest` re-sends after `OVERLOADED` | Follows the protocol, and still compares every response |
| `OverloadTest` no longer bounds the latency of excess commits | Looser, because such commits now wait until their timeout. Goodput and recovery are still bounded |
| `StoreInvariants` follows multi-key slots | As strict: a seal counts only in every key |
| The checker accepts a stale log position (425d069) | Loosens only the justification of uncertain outcomes |
