"""Keeps asyncio's timeouts from replacing the outcome of a mutation that they interrupt.

`gather`, and `wait_for` of Python 3.11, discard the exception of a task that they cancel, and a cancelled cleanup
replaces it. asyncio has no hook for that. So this module follows the done callbacks from the cancelled mutation to the
tasks that wait for it, and wraps the method that their timeouts call last.
"""

import asyncio
import inspect
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

ErrorFinder = Callable[[], BaseException | None]
"""Returns the mutation's uncertain-outcome error, or None if the mutation had no effect."""


class _Interruption(NamedTuple):
    find_error: ErrorFinder
    inner_tasks: tuple[asyncio.Task[Any], ...]
    """The cancelled tasks between the mutation and the guarded future."""
    is_indirect: bool
    """Whether a task or a combinator lies between them."""

    def get_pending_error(self) -> BaseException | None:
        """Returns None once an inner timeout has withdrawn the cancellation, and so has reported the outcome."""
        return self.find_error() if all(task.cancelling() for task in self.inner_tasks) else None


class _TimeoutGuard:
    """Replaces `Task.uncancel`, which `asyncio.timeout` calls before it raises `TimeoutError`."""

    def __init__(self, task: asyncio.Task[Any]) -> None:
        self.interruptions: list[_Interruption] = []
        self._uncancel = task.uncancel

    def __call__(self) -> int:
        cancel_count, exception = self._uncancel(), sys.exception()
        if sys._getframe(1).f_globals["__name__"] != "asyncio.timeouts" or cancel_count > 0:
            return cancel_count
        interruptions, self.interruptions = self.interruptions, []
        for interruption in interruptions if isinstance(exception, asyncio.CancelledError) else ():
            error = interruption.get_pending_error()
            # In the timeout's own task, the caller has received the outcome, unless it was still propagating.
            if error is not None and (interruption.is_indirect or _has_context(exception, error)):
                raise error
        return cancel_count


class _WaitForGuard:
    """Replaces `remove_done_callback`, which `wait_for` of Python 3.11 calls after it has cancelled the future."""

    def __init__(self, future: asyncio.Future[Any]) -> None:
        self.interruptions: list[_Interruption] = []
        self._future = future
        self._remove_callback = future.remove_done_callback

    def __call__(self, callback: Callable[[Any], object]) -> int:
        removed_count, task = self._remove_callback(callback), asyncio.current_task()
        if task is None or sys._getframe(1).f_code.co_name != "_cancel_and_wait":
            return removed_count
        is_discarded = not self._future.done() or _is_cancelled(self._future) or task.cancelling() > 0
        for interruption in self.interruptions if is_discarded else ():
            if (error := interruption.get_pending_error()) is not None:
                repeat_cancellation(task, max(0, task.cancelling() - 1))
                raise error
        return removed_count


def guard_timeouts(future: object, find_error: ErrorFinder) -> None:
    """Call it from `cancel` of the `future` that stands for a mutation."""
    pending: list[tuple[Any, _Interruption]] = [(future, _Interruption(find_error, (), False))]
    while pending:
        awaited, interruption = pending.pop()
        if isinstance(awaited, asyncio.Task):
            if not awaited.cancelling():
                continue
            _add_guard(awaited, "uncancel", _TimeoutGuard, interruption)
            interruption = _Interruption(find_error, (*interruption.inner_tasks, awaited), True)
        for callback, _ in awaited._callbacks or ():
            owner, indirect = getattr(callback, "__self__", None), interruption._replace(is_indirect=True)
            if isinstance(owner, asyncio.Task):
                pending.append((owner, interruption))
            elif isinstance(owner, asyncio.TaskGroup):
                pending.append((vars(owner)["_parent_task"], indirect))
            elif getattr(callback, "__qualname__", "") == "gather.<locals>._done_callback":
                pending.append((inspect.getclosurevars(callback).nonlocals["outer"], indirect))
            elif getattr(getattr(callback, "func", None), "__name__", "") == "_release_waiter":
                _add_guard(awaited, "remove_done_callback", _WaitForGuard, interruption)
                # wait_for cancels the future before it awaits the waiter.
                waiter = callback.args[0]
                pending.append(
                    (waiter if waiter._callbacks else asyncio.current_task(waiter.get_loop()) or waiter, indirect)
                )


def repeat_cancellation(task: asyncio.Task[Any], initial_cancel_count: int) -> None:
    """Cancels the next await of `task`, unless the request is withdrawn first, as at the end of a timeout's block."""

    def cancel_task() -> None:
        if not task.done() and task.cancelling() > initial_cancel_count:
            task.uncancel()
            task.cancel()

    task.get_loop().call_soon(cancel_task)


def _add_guard(
    future: asyncio.Task[Any], method: str, guard_type: type[_TimeoutGuard | _WaitForGuard], interruption: _Interruption
) -> None:
    if not isinstance(getattr(future, method), guard_type):
        setattr(future, method, guard_type(future))
    getattr(future, method).interruptions.append(interruption)


def _is_cancelled(future: asyncio.Future[Any]) -> bool:
    return future.cancelled() or isinstance(future.exception(), asyncio.CancelledError)


def _has_context(exception: BaseException | None, context: BaseException) -> bool:
    while exception is not None and exception is not context:
        exception = exception.__context__
    return exception is not None
