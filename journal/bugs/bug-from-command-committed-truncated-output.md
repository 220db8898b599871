# --from-command committed a truncated output

**Found by** an independent test of tables.

**Symptom.** With `cat f.gz > >(gunzip)`, an import replaced 500,000 rows by 5,041, and exited with 0.

**Cause.** The JDK closes a process's stdout when the process exits, and bash exits before its substitutions and background jobs. bash also discards their exit codes, so `cat <(dump)` hid a failed `dump`.

**Fix.** The command's output passes through `cat`, which ends with the last writer. An `ERR` trap, which substitutions inherit, fails the run. An independent test of that fix showed that the trap misses `exit`, and anything left of `&&` or `||`. So each subshell also gets an `EXIT` trap, from a `DEBUG` trap that it inherits. The code of a background job that nothing waits for stays unseen.

**Test.** `InterruptedCommandTest.producerOutputEndsWithItsLastWriter` and `failedProducerCommitsNothing`.

**Cost.** One more copy through a pipe, which was not timed. A failing `$(...)` or `(...)` now fails the command, even before `||`, and a daemon that keeps stdout open delays it.
