# Table.append never returned in a callback

**Found by** an independent test of the clients. Four callbacks on a pool of four threads committed their rows, and hung even after `close`.

**Cause.** The blocking append and every scan joined futures that complete on the callback executor.

**Fix.** `append` makes blocking calls on a thread of its own, so that an interrupt still does not abort it. Scans fetch through the new
`Snapshot.withCallbackExecutor`.

**Test.** `RunningWriteTest.blockingCallsNeedNoCallbackThread`.

**Cost.** One more thread for each blocking append in progress. Speed was not measured.
