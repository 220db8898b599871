# --from-command committed a truncated output

**Found by** an independent test of tables.

**Symptom.** With `cat f.gz > >(gunzip)`, an import replaced 500,000 rows by 5,041, and exited with 0.

**Cause.** The JDK closes a process's stdout when the process exits, and bash exits before its substitutions and background jobs. bash also discards their exit codes, so `cat <(dump)` hid a failed `dump`.

**Fix.** The command's output passes through `cat`, which ends with the last writer. An `ERR` trap, which substitutions inherit, fails the run. bash offers no way to see an explicit `exit` within a substitution, or the code of a background job that nothing waits for.

**Test.** `InterruptedCommandTest.producerOutputEndsWithItsLastWriter` and `failedProducerCommitsNothing`.

**Cost.** One more copy through a pipe, which was not timed. A failing `$(...)` now fails the command, and a daemon that keeps stdout open delays it.
