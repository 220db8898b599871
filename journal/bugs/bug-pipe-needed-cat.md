# A commit or an import from a pipe needed `cat`

**Found by** an independent review of [the signal probe](bug-commit-after-signal.md), from the code. Without `cat` on the `PATH`, the command failed.

**Cause.** The probe's child process was `cat`.

**Fix.** The child is `/bin/sh`, which the launcher needs anyway, with its built-in `read`.

**Test.** `InterruptedCommandTest.pipeNeedsNoProgramOnPath`, which fails without the fix.

**Cost.** None.
