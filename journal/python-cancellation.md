# Cancellation in Python

**Problem.** `varve.aio` promised that a `TimeoutError` means "no effect". Two expected failures broke that promise: a timeout around several
mutations, and one around a `gather` of three nested task groups. Each earlier fix had left a smaller case.

**Cause.** The promise cannot hold. `await append(); await sleep()` inside one timeout commits and then raises `TimeoutError`, with no fault at all.
Only the application knows whether it received a result.

| Option | Result |
|---|---|
| Replace private methods of the application's tasks, to turn its timeouts into uncertain outcomes (0.4.0) | 313 lines in `_timeouts.py` and 120 in `_call.py`, tied to the internals of asyncio and AnyIO. Still wrong in the cases above |
| Shield mutations from cancellation | Not built. A timeout would no longer bound the call, and the next `await` still loses the result |
| Record ids in a `contextvars` scope | Not built. A program that does not open the scope stays wrong |
| **Require an identity from the caller** | Chosen. A cancellation stops the sends, propagates as from `asyncio.sleep`, and says nothing about the outcome |

An idempotency key, a request id or an advancing offset makes a repetition exact. An expected version does not: the repetition of a commit that
applied would get a plain conflict. Nor does an offset reset, which can lead back to its expected value. The `timeout` argument runs on the client's own thread, where the outcome is known.

**A second attempt, for 0.6.0.** A cancelled mutation raised its `UncertainOutcomeError` instead of `CancelledError`. On a real node with slow log writes, that fixed three of four forms of timeout.
A timeout around `wait_for` still raised a bare `TimeoutError` for rows that committed, because asyncio discards the inner exception. And 35 of 192 nestings no longer ended as they do around `asyncio.sleep`.
So it would break the manual's `except TimeoutError`, and still not make that error mean "no effect". It was not kept. `test_timeout_around_keyed_mutation_reports_its_outcome` is expected to fail.

**A wrong guess.** The first test expected `TimeoutError` at every nesting. AnyIO lets a `CancelledError` escape from some forms of `gather`, also without Varve.
The test now requires the exception that `asyncio.sleep` gives in the same nesting.

**Tests.** `test_cancellation.py` has 384 nestings. On a real cluster, it also cancels inline and staged appends at every request, and then repeats or resolves them.

**Lines.** The package lost about 390 lines, and its tests about 450. Speed was not measured.
