# Commits from a pipe

**Problem.** `false | varve import acme orders - --format jsonl --replace-where true` emptied the table. With a key, a partial input used the key up, so the complete one was refused.

**Cause.** [The reader of a pipe cannot see its producer's exit status](bugs/bug-commit-after-signal.md#a-producer-that-ends-early).

| Option | Result |
|---|---|
| Wait 200 ms for a signal (0.4.0) | Covers Ctrl-C, and stays for that. It misses a producer that fails |
| Refuse an empty input | Not built. Half of an input destroys as much |
| Refuse every pipe | Not built. A plain append of a part loses nothing, and is what other database clients do |
| **Refuse a pipe for anything but a plain append, and add `--from-command`** | Chosen. The command is then the parent, and sees the exit status |

The first version allowed Parquet and Arrow, because they end with a marker. An independent test disproved that: pyarrow's `with` block writes the marker after an exception too.
It also showed that a command that inherits stdin brings the pipe back, so its stdin is now unreadable. An empty one would let `--from-command cat` empty a table. Stdin that is redirected from a file is no pipe.

`--from-command` runs bash with `errexit` and `pipefail`. With `sh -c`, a failed `dump` in `dump | filter` would exit with 0, which is the original bug.
Debian 12's `sh` has no `pipefail`. `commit` streams the output. `import` reads its input more than once, so it stores the output in a temporary file.

**A plain append from a failed producer stays open.** `{ echo 1; exit 0; }` and `{ echo 1; exit 3; }` gave the reader the same bytes, and under both bash and dash the shell had
reaped the producer 0.3 s later. No process, zombie or file then holds the exit code, so `/proc`, `pidfd` and `ptrace` have nothing to read.
Two runs that the command cannot tell apart must end alike. So the only fix is to refuse every pipe, which would end a documented use to prevent an append that loses nothing.
`appendFromFailedPipeCommitsNothing` is expected to fail.

**Lines.** About 170 added, and none deleted. The tests are in `InterruptedCommandTest`.
