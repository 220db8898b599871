# A restored copy reported its source's reads and commits

**Found by** an independent test of `varve usage`.

**Symptom.** A database that was restored with `--as`, and that nobody had read, had the `read_count` of its source. A bill that uses the counter charged those reads twice.

**Cause.** The backup holds the whole `UsageEntry`, and `commit_count` is derived from the version numbers, which a copy keeps. A restore under the own name had the opposite fault: it lowered `read_count` to the backup's.

**Fix.** `Usage.importUsage` decides each field. The sizes describe the data, and are kept. A copy starts with no reads, no commits and no used quota allowance. A database that replaces its dropped self keeps the higher read count.

**Tests.** Both tests of `RestoredUsageTest` failed without the fix.
