# An asyncio timeout hid a commit

Found by an independent test of the clients. The manual had admitted the case of `gather`.

## Symptom

A timeout around `gather`, `wait_for` or `async with` raised `TimeoutError`, and the rows committed.

## Cause

The call raised the uncertain outcome. `gather`, and `wait_for` of Python 3.11, discarded it, or the repeated cancellation replaced it at
the next `await` of a cleanup.

## Fix

A cancellation runs synchronously from the timeout to the awaited future. The future's `cancel` finds the timeout on the stack, and wraps
the method that the timeout calls last, which then raises the uncertain outcome. A caller that has handled the outcome inside the block
still gets its `TimeoutError`. This uses private names of asyncio. If they change, the guard does nothing and the tests fail. The tests of timeouts pass on
Python 3.11 to 3.14.

## Alternatives and mistakes

Shielding `close` alone, as suggested, fixes two of four forms. Completing the cancelled call earlier wins in `gather` only if the call is
its first argument.

## Tests

`test_final_outcomes.py`: six forms, two kinds of timeout, with and without `async with`.

## Cost

A stack walk for each cancelled mutation. Not measured.

## After the review

An independent review found that `wait_for` and `TaskGroup` cancel their children in a later turn, when the timeout is no longer on the
stack. The guard now follows the done callbacks up to every cancelled task instead of reading the stack. The test covers all pairs of seven
forms.

A second independent test of the clients found a bare `TimeoutError` on a busy event loop. The response and the timeout came in one turn, and a future that is done has no callbacks to follow.
A `gather` with a slower argument dropped a finished call's result likewise. A mutation that ends now records the futures above it, and cancelling one that still holds the outcome installs the guard.
A task that has received the result and then waits for something else still gets its `TimeoutError`. The test expires the timeout in each of the first eight turns after the response: 126 of its 192 cases failed on Python 3.11.
The cost is that walk for each awaited mutation, which was not measured.

A review of that change found that a `finally` which cancels an awaited task made an ordinary timeout uncertain, and that a `TaskGroup` still hid a finished mutation. The guard now ignores
a task that has resumed, and also wraps the method with which a group cancels its tasks.
