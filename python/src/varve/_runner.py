"""How a caller waits. The classes of `varve.aio` await only a `Runner`, so `varve.blocking` can run their code."""

import abc
import asyncio
from collections.abc import Awaitable, Callable
from concurrent import futures
from concurrent.futures import Future
from typing import Any, TypeVar

from varve._call import CommitFuture
from varve._job import Job
from varve._session import Session
from varve.results import CommitResult
from varve.v1.service_pb2 import Request, Response

_T = TypeVar("_T")

Mutation = Callable[[], Awaitable[CommitResult]]


class Runner(abc.ABC):
    def __init__(self, session: Session) -> None:
        self.session = session

    @abc.abstractmethod
    async def wait_for_future(self, future: Future[_T]) -> _T:
        """An interruption cancels `future`."""

    @abc.abstractmethod
    async def wait_for_capacity(self, capacity: Future[None], timeout: float | None) -> None:
        """Returns once `capacity` is done, or after `timeout` seconds."""

    @abc.abstractmethod
    async def run_function(self, function: Callable[[], _T]) -> _T:
        """Runs a `function` that would stall an event loop."""

    @abc.abstractmethod
    async def run_mutation(self, job: Job, mutation: Mutation, byte_count: int = 0) -> CommitResult:
        """An interruption stops all further sends."""

    def create_job(
        self,
        database: str,
        idempotency_key: str | None,
        request_id: str | None,
        timeout: float | None,
        advances_offset: bool = False,
    ) -> Job:
        return Job(self.session.router, self.session.keys, database, idempotency_key, request_id, timeout)

    async def start_mutation(self, job: Job, mutation: Mutation, byte_count: int) -> CommitFuture:
        # A job that has timed out starts too, and reports that without a send.
        while (capacity := self.session.get_pending_capacity()) is not None and job.get_remaining_seconds() != 0:
            await self.wait_for_capacity(capacity, job.get_remaining_seconds())
        return self.session.start_mutation(job, mutation, byte_count)

    async def run_call(self, function: Callable[[], Awaitable[_T]]) -> _T:
        self.session.check_thread()
        return await self.wait_for_future(self.session.start_call(function))

    async def send_read(self, request: Request) -> Response:
        return await self.run_call(lambda: self.session.router.send_read(request))


class BlockingRunner(Runner):
    """Its coroutines block the thread and never suspend. An interruption carries the outcome in its notes."""

    async def wait_for_future(self, future: Future[_T]) -> _T:
        try:
            return future.result()
        finally:
            future.cancel()

    async def wait_for_capacity(self, capacity: Future[None], timeout: float | None) -> None:
        futures.wait([capacity], timeout)

    async def run_function(self, function: Callable[[], _T]) -> _T:
        return function()

    async def run_mutation(self, job: Job, mutation: Mutation, byte_count: int = 0) -> CommitResult:
        self.session.check_thread()
        call = await self.start_mutation(job, mutation, byte_count)
        try:
            call.exception()
        except BaseException as interruption:
            call.cancel()
            interruption.add_note(str(call.exception() or call.result()))
            raise
        return call.result()


class StoppableRunner(BlockingRunner):
    """Runs the reads of a mutation's worker thread, which the cancellation of its task does not reach."""

    def __init__(self, session: Session) -> None:
        super().__init__(session)
        self._stopped: Future[None] = Future()

    def stop_reads(self) -> None:
        self._stopped.set_result(None)

    def check_running(self) -> None:
        if self._stopped.done():
            raise RuntimeError("The call has ended")

    async def run_call(self, function: Callable[[], Awaitable[_T]]) -> _T:
        self.check_running()
        return await super().run_call(function)

    async def wait_for_future(self, future: Future[_T]) -> _T:
        try:
            pending: list[Future[Any]] = [future, self._stopped]
            futures.wait(pending, return_when=futures.FIRST_COMPLETED)
            self.check_running()
            return future.result()
        finally:
            future.cancel()


class AsyncioRunner(Runner):
    """A cancellation propagates as usual, and says nothing about the outcome.

    asyncio discards results: a timeout can expire at the `await` after a successful commit, or in a `gather` that holds
    its result. No library can report that commit. So each mutation needs an identity that its caller already has, and
    with which it can be repeated or resolved.
    """

    def create_job(
        self,
        database: str,
        idempotency_key: str | None,
        request_id: str | None,
        timeout: float | None,
        advances_offset: bool = False,
    ) -> Job:
        if idempotency_key is None and request_id is None and not advances_offset:
            raise TypeError(
                "A mutation of varve.aio needs an identity, because a cancellation can hide its result. Pass "
                "request_id=client.generate_request_id(); a commit can instead have an idempotency_key or advance an "
                "offset"
            )
        return super().create_job(database, idempotency_key, request_id, timeout)

    async def wait_for_future(self, future: Future[_T]) -> _T:
        wrapped = asyncio.wrap_future(future)
        try:
            # Python 3.13 would not suspend for a finished future, so a race would decide whether a timeout arrives.
            if wrapped.done():
                await asyncio.sleep(0)
            return await wrapped
        finally:
            wrapped.cancel()

    async def wait_for_capacity(self, capacity: Future[None], timeout: float | None) -> None:
        await asyncio.wait([asyncio.wrap_future(capacity)], timeout=timeout)

    async def run_function(self, function: Callable[[], _T]) -> _T:
        return await asyncio.to_thread(function)

    async def run_mutation(self, job: Job, mutation: Mutation, byte_count: int = 0) -> CommitResult:
        return await self.wait_for_future(await self.start_mutation(job, mutation, byte_count))


def complete_coroutine(coroutine: Awaitable[_T]) -> _T:
    """Returns the result of a `coroutine` that awaits only a `BlockingRunner`."""
    try:
        next(coroutine.__await__())
    except StopIteration as completion:
        result: _T = completion.value
        return result
    raise AssertionError(f"{coroutine} suspended; expected it to await only a BlockingRunner")
