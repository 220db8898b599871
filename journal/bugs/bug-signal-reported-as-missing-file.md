# A signal during an import from stdin named a temporary file

**Found by** an independent review, as a lead. The command printed "Cannot import '-'" and a path. With a key, it also reported an uncertain outcome.

**Cause.** The read of stdin ignored the interrupt, and a shutdown hook deleted the copy meanwhile. The pending interrupt then aborted the resolve of the key.

**Fix.** If opening a pipe fails on an interrupted thread, the import throws `InterruptedIOException`. The job is resolved, and the command names the signal.

**Test.** `InterruptedCommandTest.importFromStdinReportsSignal`, which fails without the fix.

**Attempt that failed.** Replacing the error in the command came too late, after the aborted resolve.

**Cost.** None.
