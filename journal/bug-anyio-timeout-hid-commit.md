# A timeout of AnyIO hid a commit

**Found by** a third independent test of the clients. `anyio.fail_after` around `gather` raised a bare `TimeoutError` although the commit had applied.

**Cause,** as suggested. [The guard](bug-asyncio-timeout-hides-commit.md) acted only if `asyncio.timeout` withdrew the cancellation.

**Fix.** It also acts for a cancel scope of AnyIO, which has cleaned up by then. `move_on_after` raises the uncertain outcome too.

**Test.** `test_anyio_timeouts.py`, on Python 3.11 and 3.13. Twelve of its cases fail without the fix.

**Cost.** The guard names a private module of AnyIO, and the tests need that library.
