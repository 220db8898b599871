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
still gets its `TimeoutError`. This uses private names of asyncio. If they change, the guard does nothing and the tests fail. It was run on
Python 3.11 only.

A mutation that had completed before the timeout expired is not covered: its caller has received the result, even if `gather` then drops it.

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
