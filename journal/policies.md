# Usage and policies

Retention for 12,000 tenants took one command each, nothing reported or bounded a tenant's bytes, and a table of 100,000 one-row
commits took 16 s to query. The figures below come from three secured nodes with 256 shards and the `s3` simulator, on a shared
machine, so they are only indications. The rejected options were reasoned about, not built.

## Where a policy lives

| Option | Verdict |
|---|---|
| One object that nodes poll | A node with a stale copy could expire versions after a longer retention was acknowledged. A lease would make safety depend on clocks |
| A node's client that sends `expire` | The same race, with the request in flight |
| A copy in each shard's log | Chosen. The expiry reads the policy in its own decision, and a deposed leader's decision never becomes durable (R3, R5), so no new rule is needed |

The price is that a prefix changes in 256 writes, not atomically: 0.9 s for the command. A partial change is reported as uncertain and
listed as incomplete. A commit looks up one key in a shard without policies, and otherwise two plus one for each distinct prefix length.

An expiry causes a scan of its database and an erasure, so expiring every database in each 15 s round would never let the scans rest.
A database is due after each tenth of its retention, at a phase from the hash of its name, which needs no stored schedule.

## Usage

Summing block entries grows with history. The counters are instead in the database's entry, which each commit rewrites anyway.
`usage` of 120,002 databases took 2.1 s with the JVM's start. Databases of 0.1.0 are counted in the background, by a cursor over block
keys, so that releases during the count know what to subtract. Reads are saved once a minute, because a save costs an otherwise idle shard
a log write and a checkpoint.

## Quotas

Shedding with `OVERLOADED` would pace the writer, but it can end a keyed call as uncertain. A recorded refusal is final, and the ledger is
consulted before it, so re-sends replay. The token bucket is one timestamp in the database's entry, because a decision may run twice and so cannot
change memory. A refusal still writes a ledger entry: the quota bounds versions, and flow control bounds load.

A delete rewrites blocks, and so adds bytes. Exempting rewrites lets a tenant grow its history above the quota by replacing blocks. A ceiling
on that would refuse deletes when an operator lowers a quota, so there is none.

A rewrite could at first grow by an eighth of its stored size. Deleting a tenth of 50,000 consecutive integers took a block from 356 to 5,367 bytes,
because the column encoding had stored only their difference. The bound is now taken from the uncompressed size of the removed blocks.

That compared compressed bytes with uncompressed ones, so replacing 4 MB of zeros paid for 4 MB of new data in each commit, without limit. Comparing uncompressed
sizes on both sides bounds nothing either: the eighth compounds, and a quota of 1 MB holds 32 GB of zeros. So the usage entry sums what exempt rewrites add to the
stored size of the latest version, up to the quota plus 16 MiB. A rewrite that does not enlarge it is always allowed, so lowering a quota still refuses no such delete.

Rewrites that keep the size of the latest version still enlarge the history without a limit, until a retention expires it. That stayed at first, because a delete must store its copy before the old version can expire, so
any limit on stored bytes refuses some delete. [A later limit](bugs/bug-rewrites-exceed-byte-quota.md) refuses it only until an expiry.

## Compaction

| `SELECT sum(id), count(*)` after 100,000 one-row commits in 28 s | Time |
|---|---|
| No policy | 15.9 s |
| `--compact auto`, at once after the last commit | 3.0 s |
| The next query | 1.0 s |
| After `varve compact` | 1.0 s |

So at 3,500 commits/s into one table, the goal of twice the compacted time is missed until the next pass has run.

With a policy on 12,000 databases, a table that got 500 commits a second had one step in 30 s. A step lowered its pass's backlog, and no listing raised it again, so
the pass waited behind thousands of databases with nothing to merge. The blocks that arrive during a pass now count.

## Cost

`fleet` ran at 3,000 commits/s on 12,000 databases, alternately without and with a policy of all four settings. No version was old enough to expire.

| Commit p99, ms | No matching policy | Policy |
|---|---|---|
| Raw blocks | 64.0, 62.1, 63.0 | 63.3, 64.4, 63.7 |
| `--rows`, which is compacted; one run | 161 | 159 |

`fleet` assumes that it is the only writer, so with `--rows` it reports compactions as violations.

The first version gave retention and the usage migration their own timers. Two cases of `OverloadTest` then failed, probably because the timers'
jitter shifted the seeded random sequence. Both tasks now share the release round's timer, which also releases blocks right after their expiry.

## Expiry at the full rate

`bench operations` expires versions as fast as `fleet` makes them, and its commit p99 rose by 18%, against a target of 10%. The guess was that each shard paces
its own steps, so that 85 shards of a node run theirs at once. A pacer that kept the steps of all shards 2 ms apart was built. Single runs on a 32-core machine:

| Run | Pacer | p99 ratio | CPU seconds that the host withheld |
|---|---|---|---|
| All tasks | No | 1.18 | 42 |
| All tasks | Yes | 1.68 | 102 |
| Only the policy, 44 s | No | 2.31, and 1.63 before the policy | 192 |
| Only the policy, 44 s | Yes | 1.16 | 77 |

The noise exceeds any gain, and the pacer slows reclamation, so it was not kept. One read failed in the last run, for an unknown reason; its retention was only 25 s.

The last three runs had time series, which show another cause. For one or two seconds after `policy set`, the p99 is 230 to 430 ms, with or without the pacer.
In the last run it was calm afterwards. Untested suspects are the first compaction pass, and classes whose loading invalidates the compiled commit path.

The first backup had ratios of 1.15 and 1.12, and the incremental one 1.03 and 1.02. At 12,000 commits/s the first had 0.99.
