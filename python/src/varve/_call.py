"""The futures of a client's calls."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Generic, TypeVar

from varve._job import Job
from varve.results import CommitResult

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


class CommitFuture(Call[CommitResult]):
    """A pending mutation. Its `request_id` and `idempotency_key` let a caller that stops waiting resolve it."""

    def __init__(
        self, loop: asyncio.AbstractEventLoop, mutation: Callable[[], Awaitable[CommitResult]], job: Job
    ) -> None:
        async def run_until_deadline() -> CommitResult:
            remaining_seconds = job.get_remaining_seconds()
            if remaining_seconds == 0:
                raise TimeoutError
            async with asyncio.timeout(remaining_seconds):
                return await mutation()

        super().__init__(loop, mutation if job.timeout is None else run_until_deadline, job.classify_interruption)
        self._job = job
        self.idempotency_key = job.idempotency_key

    def cancel(self) -> bool:
        self._job.is_cancelled = True
        return super().cancel()

    @property
    def request_id(self) -> str:
        return self._job.request_id
