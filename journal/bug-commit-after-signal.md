# A command committed or removed data after a signal

Found by independent tests of the clients, the commands and the operator's tools.

## Symptom

Ctrl-C on a pipeline committed half of the input under the key. After SIGTERM, a command exited with 1 and its commit applied. A "y" after
Ctrl-C dropped a database. An interrupted `backup restore` exited with 143.

## Cause

A signal only interrupted the main thread, which reads of stdin and of the terminal ignore. The exit code was chosen when the signal
arrived, while the command could still send.

## Fix

A signal aborts the job's attempts, under the lock that admits new jobs, and the exit code is chosen afterwards. A command that does not end
in 10 s still prints its `resolve` command. Reads of `--add` and of the prompt end at once. Backups, restores and policy changes count as
uncertain while they run.

Ctrl-C also ends the producer, and the JVM can see the end of the pipe before it handles the signal. No API reports a pending signal, so
`commit` waits 200 ms after the end of a pipe. A signal that takes longer to be handled still races with the commit. The exit code is true
in that case, but the input can be short.

## Tests

`InterruptedCommandTest`.

## Cost

200 ms for a commit from a pipe. The new method `Job.abortAttempts`.
