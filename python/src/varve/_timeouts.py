"""Keeps asyncio's timeouts from replacing the outcome of a mutation that they interrupt.

`gather`, and `wait_for` of Python 3.11, discard the exception of a task that they cancel, and a cancelled cleanup
replaces it. asyncio has no hook for that. A cancellation passes synchronously from its timeout to the awaited future,
so this module finds the timeout on the stack, and wraps the method that the timeout calls last.
"""

import asyncio
import inspect
import sys
from collections.abc import Callable
from types import FrameType, SimpleNamespace
from typing import Any

ErrorFinder = Callable[[], BaseException | None]
"""Returns the mutation's uncertain-outcome error, or None if the mutation had no effect."""


def guard_expiring_timeout(caller: asyncio.Task[Any] | None, find_error: ErrorFinder) -> None:
    """Call it from `cancel` of the future that stands for a mutation. `caller` is the task that awaits the future."""
    frame = inspect.currentframe()
    while frame is not None:
        function = frame.f_globals.get("__name__"), frame.f_code.co_name
        if function == ("asyncio.timeouts", "_on_timeout"):
            return _guard_timeout(frame, caller, find_error)
        if function == ("asyncio.tasks", "_cancel_and_wait"):
            return _guard_wait_for(frame, find_error)
        frame = frame.f_back


def repeat_cancellation(task: asyncio.Task[Any], initial_cancel_count: int) -> None:
    """Cancels the next await of `task`, unless the request is withdrawn first, as at the end of a timeout's block."""

    def cancel_task() -> None:
        if not task.done() and task.cancelling() > initial_cancel_count:
            task.uncancel()
            task.cancel()

    task.get_loop().call_soon(cancel_task)


def _guard_timeout(frame: FrameType, caller: asyncio.Task[Any] | None, find_error: ErrorFinder) -> None:
    timeout = frame.f_locals["self"]
    task = timeout._task

    def uncancel() -> int:
        cancel_count: int = task.uncancel()
        exception, error = sys.exception(), find_error()
        is_timeout = isinstance(exception, asyncio.CancelledError)
        # In the timeout's own task, the caller has received the outcome, unless it was still propagating.
        if is_timeout and error is not None and (task is not caller or _has_context(exception, error)):
            raise error
        return cancel_count

    timeout._task = SimpleNamespace(uncancel=uncancel)


def _guard_wait_for(frame: FrameType, find_error: ErrorFinder) -> None:
    future = frame.f_locals["fut"]
    task = asyncio.current_task()
    assert task is not None
    remove_callback = future.remove_done_callback

    def remove_done_callback(callback: object) -> int:
        future.remove_done_callback = remove_callback
        removed_count: int = remove_callback(callback)
        is_discarded = not future.done() or _is_cancelled(future) or task.cancelling() > 0
        if is_discarded and (error := find_error()) is not None:
            repeat_cancellation(task, max(0, task.cancelling() - 1))
            raise error
        return removed_count

    future.remove_done_callback = remove_done_callback


def _is_cancelled(future: asyncio.Future[Any]) -> bool:
    return future.cancelled() or isinstance(future.exception(), asyncio.CancelledError)


def _has_context(exception: BaseException | None, context: BaseException) -> bool:
    while exception is not None and exception is not context:
        exception = exception.__context__
    return exception is not None
