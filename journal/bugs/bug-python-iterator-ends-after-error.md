# A Python scan reported its end after an error

**Found by** an independent test of the clients. After one `UnavailableError`, a scan ended at 7 of 100 rows.

**Cause.** A generator that has raised is exhausted.

**Fix.** `scan_table` and `list_blocks` raise their first error again, in both interfaces. After a cancellation or an interrupt they raise
`RuntimeError`. The rows of a Java query now have one iterator, so a second loop cannot restart after a failure; that has no test. `TableScan` already
kept failing.

**Test.** `test_iterators.py`.

**Cost.** A failed scan must be started again.
