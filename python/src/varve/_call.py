"""The futures of a client's calls."""

import asyncio
import contextlib
import contextvars
import functools
from collections.abc import Awaitable, Callable, Generator
from concurrent.futures import Future
from typing import Any, Generic, TypeVar

from varve._job import Job
from varve._timeouts import ErrorFinder, guard_result, guard_timeouts, list_cancelling_gathers, repeat_cancellation
from varve.errors import RejectedError, UncertainOutcomeError

_T = TypeVar("_T")


class Call(Future[_T], Generic[_T]):
    """The result of a coroutine on the client's thread."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        function: Callable[[], Awaitable[_T]],
        classify_interruption: Callable[[BaseException], BaseException] | None,
    ) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self._loop = loop
        self._function: Callable[[], Awaitable[_T]] | None = function
        self._classify_interruption = classify_interruption
        self._task: asyncio.Task[object] | None = None

    def cancel(self) -> bool:
        """Stops all further sends. The future then completes with the call's outcome, so this returns false."""
        if not self.done():
            self._function = None
            self._loop.call_soon_threadsafe(self._cancel_task)
        return False

    async def run_function(self) -> None:
        # A completed future must not retain the rows of its request.
        function, self._function = self._function, None
        self._task = asyncio.current_task()
        try:
            if function is None:
                raise asyncio.CancelledError
            result = await function()
        except (Exception, asyncio.CancelledError) as error:
            self.set_exception(self._classify_interruption(error) if self._classify_interruption else error)
        else:
            self.set_result(result)
        finally:
            self._task = self._classify_interruption = None

    def _cancel_task(self) -> None:
        if self._task is not None:
            self._task.cancel()
            self._task = None


class _Completion(asyncio.Future[None]):
    """What a task awaits in place of a mutation."""

    def __init__(self, task: asyncio.Task[Any], find_error: ErrorFinder) -> None:
        super().__init__()
        self._task = task
        self._find_error = find_error

    def cancel(self, msg: object = None) -> bool:
        guard_timeouts(self._task, self._find_error)
        return super().cancel(msg)

    def set_if_pending(self) -> None:
        if not self.done():
            self.set_result(None)


class MutationCall(Call[_T]):
    """A call whose outcome no timeout or cancellation of asyncio hides.

    `asyncio.wrap_future` would wrap it in a future that reports its own cancellation at once. So it implements the
    protocol of `asyncio.isfuture`, and `wrap_future` returns it unchanged.
    """

    _caller_loop: asyncio.AbstractEventLoop | None = None
    _is_cancelled_by_asyncio = False
    _removed_callbacks: tuple[object, ...] = ()
    # As in an asyncio.Future.
    _callbacks: tuple[tuple[object, object], ...] = ()

    def __init__(self, loop: asyncio.AbstractEventLoop, function: Callable[[], Awaitable[_T]], job: Job) -> None:
        super().__init__(loop, function, job.classify_interruption)
        self._job = job

    @property
    def _asyncio_future_blocking(self) -> bool | None:
        """Once asyncio has asked for this, later callbacks run on the caller's loop, as asyncio requires."""
        with contextlib.suppress(RuntimeError):
            self._caller_loop = asyncio.get_running_loop()
        return None if self._caller_loop is None else False

    def get_loop(self) -> asyncio.AbstractEventLoop:
        return self._caller_loop or asyncio.get_running_loop()

    def cancel(self, msg: object = None) -> bool:
        is_awaited = self._caller_loop is not None and not self.done()
        self._is_cancelled_by_asyncio |= is_awaited
        # A call that is done may not have reached its caller yet.
        if self._caller_loop is not None:
            guard_timeouts(self, self._find_uncertain_error)
            for gather in list_cancelling_gathers() if self.done() else ():
                guard_timeouts(gather, self._find_uncertain_error, is_indirect=True)
        super().cancel()
        # After a false, asyncio would raise a CancelledError in place of the outcome.
        return is_awaited

    def result(self, timeout: float | None = None) -> _T:
        if self._is_cancelled_by_asyncio and isinstance(self.exception(timeout), RejectedError):
            # The call had no effect, so wait_for may raise its TimeoutError.
            raise asyncio.CancelledError
        return super().result(timeout)

    def add_done_callback(
        self, fn: Callable[[Future[_T]], object], *, context: contextvars.Context | None = None
    ) -> None:
        if self._caller_loop is None:
            super().add_done_callback(fn)
        else:
            self._callbacks += ((fn, context),)
            self._notify_loop(self._caller_loop, functools.partial(self._run_callback, fn), context)

    def remove_done_callback(self, fn: Callable[[Future[_T]], object]) -> int:
        self._removed_callbacks += (fn,)
        return 1

    def __await__(self) -> Generator[Any, None, _T]:
        return self._await_outcome().__await__()

    async def _await_outcome(self) -> _T:
        task = asyncio.current_task()
        assert task is not None
        cancel_count = task.cancelling()
        try:
            await self._await_completion(task)
        except asyncio.CancelledError:
            self.cancel()
            while not self.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await self._await_completion(task)
            if isinstance(self.exception(), RejectedError):
                raise
            if self.exception() is None:
                # The repeated cancellation can interrupt a cleanup, and so discard the result.
                guard_timeouts(task, self._find_uncertain_error, is_indirect=True)
            # asyncio.timeout and wait_for would turn a CancelledError into a TimeoutError, which hides the outcome.
            repeat_cancellation(task, cancel_count)
        self._guard_result(task)
        return self.result()

    async def _await_completion(self, task: asyncio.Task[Any]) -> None:
        completion = _Completion(task, self._find_uncertain_error)
        self._notify_loop(task.get_loop(), completion.set_if_pending)
        await completion

    def _guard_result(self, future: object) -> None:
        if not isinstance(self.exception(), RejectedError):
            guard_result(future, self._find_uncertain_error)

    def _find_uncertain_error(self) -> BaseException | None:
        """Returns the error for a caller that does not receive this call's outcome, or None if it had no effect."""
        error = self.exception() if self.done() else None
        if isinstance(error, RejectedError):
            return None
        return error if isinstance(error, UncertainOutcomeError) else self._job.create_timeout_error()

    def _notify_loop(
        self, loop: asyncio.AbstractEventLoop, action: Callable[[], object], context: contextvars.Context | None = None
    ) -> None:
        def schedule_action(_: object) -> None:
            if not loop.is_closed():
                loop.call_soon_threadsafe(action, context=context)

        super().add_done_callback(schedule_action)

    def _run_callback(self, callback: Callable[[Future[_T]], object]) -> None:
        if callback not in self._removed_callbacks:
            self._guard_result(self)
            callback(self)
