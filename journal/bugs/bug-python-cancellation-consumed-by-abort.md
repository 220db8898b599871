# A cancelled Python upsert continued, and committed

**Found by** an independent test of client histories.

**Symptom.** After a conflict, an upsert aborted its transaction and started again. A cancellation, Ctrl-C or `timeout` during that abort was lost, and the call staged and committed its rows.

**Cause.** The abort suppresses `CancelledError`, so that a cleanup does not hide a result. It also ran in the middle of a call.

**Fix.** A cancellation is now a state of the job, which each request checks before it starts. `Future.cancel` sets it at once, on the caller's thread, and so does a cancellation during an abort. The reads of a predicate run on another thread, and are now cancelled when their call ends.

**Tests.** `test_cancelled_delete_stops_the_reads_of_its_predicate`, and `test_upsert_that_is_cancelled_during_an_abort_sends_nothing_more`, with a cancellation and with a timeout.
