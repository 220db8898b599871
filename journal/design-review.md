# Design and usability review

**Problem.** Each part had tests, but nothing had exercised the commands in the order, and with the mistakes, of a new
user. The manual also had caveats that might excuse a loss.

**Method.** About 110 commands ran from a fresh clone, on JDK 17 and on JDK 25 with 2 cores, each with an expected exit
code. The manual's Java snippets were compiled and its links checked. Scripts looked for repeated code and for methods
without a caller. The commit path was read in the node and the shard; the other modules were only sampled.

## Defects

| Found | Fix |
|---|---|
| `commit --add` on a typed table succeeded. Every later query, export, delete and compaction failed | The command requires empty table metadata |
| A failed SQL scan printed an `IllegalStateException` with no message. A second thread had polled the failed iterator and replaced the cause | All threads get the first failure |
| A CSV import dropped rows that were entirely null, so an export and import lost rows. The manual excused it | They are kept. A spreadsheet's blank row now becomes a visible row of nulls |
| Only a warning in the manual protected the order of a partitioned store's servers. In another order, existing keys seemed absent | The first read lists each partition and fails on a misplaced key |
| A store that had lost `cluster` was initialized again, possibly with another shard count, which hides databases | Refused once shard 0 has had a leader. This needs no further request |
| `db drop NAME` failed in a script without `--yes` | It prompts only on a terminal. `expire` still needs `--yes`, because its arguments do not show how much it removes |
| A failed `up` quoted the previous run's log. A bad Arrow file gave a stack trace. A store path gave "scheme 'null'" | Each message now states the cause first |
| The manual stated no block, name or commit limits, and its first `node` example lacked the TLS options that its address needs | Added and corrected |

The typed-table guard could have been a read before the commit. That keeps the request unchanged, but adds two round
trips, a race, and a failure that precedes the send and still proves nothing for a keyed call (R11). The precondition is
atomic and free. It also refuses raw tables with application metadata, and it changes the request's argument digest.
I overlooked the digest until the stored-format test failed; that test now sends its recorded request through the client.

## Structure

- No Java file exceeded 400 lines. `io.varve.cli` had 61 files in one package, and now has one package for each group of
  commands.
- Four passages of six or more lines were repeated exactly. The options of `commit` and `restore` became `CommitOptions`,
  which also gave `restore` the same early checks. The others remain: sharing three setters between the public
  `CommitBuilder` and `RestoreBuilder`, for example, would expose a generic base class.
- One internal method had no caller.
- The architecture page described a commit only from `Node` to the store, and named no class in the client or in routing.
  It now names each one on the way there and back.

## Left as it is

- One server of a partitioned store, named alone, is not recognized as incomplete if it holds `cluster` or lacks the root
  of shard 0. Recognizing it needs the partition count in the stored format.
- The Java and HTTP interfaces can add a raw block to a typed table, because the engine knows no schemas. Reads then name
  the block, and `commit --remove` repairs the table.
- An invalid database name exits with 1 and an invalid key with 2. Both mean no effect.
- `io.varve.client` has 59 files. Splitting it would make its package-private classes public.
