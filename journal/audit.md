# A black-box audit of the promises

## Problem

The checker in `varve-verify` may share the engine's assumptions. This audit took the promises from the manual and the
client's public signatures, and checked them with a separate harness, which is not in the repository.

## Promises

| Source | Checked |
|---|---|
| P1 | Every acknowledged commit is in the final history at its version. No later read or commit is behind it |
| P2 | Versions are consecutive. Both tables of a snapshot equal a replay of the history. Expected versions hold |
| P3 | No job applies twice, or after a plain error. A repeated key or saved id gets the original result, marked as replayed. Other content is refused. `resolve` is final |
| P4 | Blocks have the bytes that were sent. `fsck` passes |
| P5 | Reads with the default timeout succeed during faults, and `--store` reads succeed with no node |
| Transactions | Atomic commit, rollback, abort against commit, fencing by resume. A lease expires, and never early |
| History | A watch has no gap or repeat. A restore equals its target. Only untagged versions below the horizon expire |
| Interfaces | Exit codes, also after SIGTERM, and HTTP statuses agree with the effect |

Not checked: drop, block removal, table preconditions, diff, `--as-of`, ledger expiry, clock skew, reclamation deadlines,
limits, typed tables, security and monitoring.

## Method

Three nodes with 8 shards run `fleet` at 500 commits/s for 70 s on one machine. Three Java processes, one with a 700 ms
timeout and one that is killed repeatedly, log each call before and after it, as do HTTP and command-line callers. Nodes
are paused, terminated and killed, and once all are killed together. The simulator cycles through 17 kinds of fault.
Each of the 25 checks detected a record that was altered to violate it.

## Results

| Commit | Calls | Faults | Wrong answers | Unexpected failed reads |
|---|---|---|---|---|
| 20e9698 | 25,056 | 43 | 0 | 1 |
| 1bbee9d | 42,947 | 39 | 0 | 3 |
| After the last fix, 50 s | 25,633 | 28 | 0 | 0 |
| The same on five machines, 60 s | 28,645 | 30 | 0 | 0 |

- Two `--store` commands failed at once during a total store outage: the first read, of `cluster`, gets five attempts and
  ignores `--timeout`.
- Two block reads reported `CORRUPT_DATA` for intact objects, while 3% of reads were damaged and one node had no store.
  The last of five failed attempts decided the error, so one damaged reply after four lost requests suffices.
  `fleet` counted four failed reads of its own in that run, without their errors.
  The last fix reports corruption only if every attempt read damaged bytes.
- The run on five machines had `fleet` at 5,000 commits/s, and a power loss, a pause, a partition and a kill of nodes.
  A first attempt recorded nothing: the nodes were started without TLS or `--insecure`, and refused to listen.

## The S3 adapter

Compared by reading with the SDK's source and excerpts of the S3 documentation. No error was found in signing, conditions,
checksums, `DeleteObjects`, status codes, encoding or host name verification. Each new connection resolves the host
through the JVM's DNS cache. Two risks to latency remain:

- Credentials are resolved on an event loop. If background refresh fails until they are stale, the SDK blocks that loop.
- Idle connections are kept for 15 s. Reports put S3's limit at 5 or 20 s. A request that races with the close is retried.

## Changed tests

| Change | Judgment |
|---|---|
| `FailoverTest` holds slot 2 instead of 1 | Correct: the earlier pattern matched the database's creation |
| `FailoverTest` waits up to 17 s for trimming | Acceptable, but neither form proved that the seal landed in a trimmed slot. It now asserts that |
| The step-down scenario spares index requests | As strict: it still requires `LEADERSHIP_LOST` and a replay |
| The checker accepts a stale log position (425d069) | Loosens only the justification of uncertain outcomes. Any earlier fault qualifies, even without a change of leader |
| Index bytes of a batch have their own bound | It rejects linear growth, but does not show constant cost. Successive thousands of batches cost 1.21, 2.75, 3.60, 3.42 and 4.11 MB of index traffic, beside a constant 1.14 MB of log and data |
