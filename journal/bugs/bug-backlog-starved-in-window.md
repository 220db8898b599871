# Older calls starved in the client's window

**Found by** independent tests, as two leads without a script. A batch of an import timed out "after 0 attempts" while other batches took 0.5 s. After a change of leader, 3,700 waiting commits drained at 8 a second.
The errors were true, but older calls are promised an eighth of the window.

**Causes.** Both were reproduced in virtual time, and not on real processes.

- A new call may take a spare permit. With one more caller in a loop than the window's size, each freed permit was the spare one, which went to the next new call. The backlog got no permit in 20 s.
- Calls stayed in the window of the former leader. New calls kept the new leader's queue long, so that window shrank to 2, and drained 6 commits a second of 390.

**Fix.** After seven other permits, the backlog gets the next one, also if it is the spare. A call moves to the new leader's window if that has one, which gave 34 commits a second.

**Test.** `BacklogShareTest`.

**Cost.** A new call sometimes waits for one call of the backlog.
