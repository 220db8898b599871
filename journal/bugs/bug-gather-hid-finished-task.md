# A timeout hid a mutation that had ended before its `gather` began

**Found by** an independent review, as a lead. A task committed, was then passed to `gather` with a slower argument, and the timeout raised a bare `TimeoutError`.

**Cause.** [The guard](bug-asyncio-timeout-hides-commit.md) recorded only the futures that waited when the mutation ended.

**Fix.** A task gets the guard even if nothing waits for it yet. The guard also covers a `gather` that cancels the task. The first version missed the future of `commit_async` on Python 3.13, whose `gather`
adds no callback to a future that is done.

**Test.** `test_timeout_reports_mutation_that_finished_before_gather`. Six of its eight cases fail without the fix on Python 3.11.

**Cost.** One more private name of asyncio. The time was not measured.
