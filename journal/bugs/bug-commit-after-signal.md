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
`commit` waits 200 ms after the end of a pipe. That did not cover a JVM that is slower, nor `import`. Both commands now start a child, `cat`, before they read a pipe,
and close its input afterwards. Ctrl-C signals the whole process group, and the child cannot exit with 0 while that signal is pending.

A signal for the command alone still has only the 200 ms. If it is sent after the producer has ended, no fix exists: until then, the command sees exactly what a complete input shows.

## A producer that ends early

No fix exists inside the command, so [such commits are now refused](../pipes.md). Compare `printf half | varve commit` with a producer that writes `half` and is killed. The first must commit, and the second must not.
Both producers can exit, and be reaped by the shell, before the command's first instruction. The command then has the same arguments, environment and process table in both, and a pipe with four bytes and no writer.
Only the shell has the exit status. So the command acts alike in both, and is wrong in one.

Finding the writer in `/proc` fails for the same reason. Requiring a length or an end marker would refuse every pipe that works today. Formats that have one, such as Parquet and Arrow, are already refused when truncated.

## Tests

`InterruptedCommandTest`.

## Cost

200 ms and a child process for a commit or an import from a pipe. The new method `Job.abortAttempts`.
