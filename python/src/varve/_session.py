"""The thread that runs a client's calls."""

import asyncio
import atexit
import functools
import logging
import os
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from varve._call import Call, CommitFuture
from varve._job import Job, KeyRegistry
from varve._router import Router
from varve.results import CommitResult

_T = TypeVar("_T")

_MAX_PENDING_BYTES = 256 << 20
_CALL_OVERHEAD_BYTES = 64 << 10

# A busy client starts its calls in batches, because a wakeup and a message cost more than a call. The interval
# grows with the pending calls, so a backlog makes each call cheaper.
_BUSY_CALL_COUNT = 16
_BATCH_SECONDS_PER_PENDING_CALL = 0.0001
_MAX_BATCH_INTERVAL_SECONDS = 0.02


def _is_reportable(record: logging.LogRecord) -> bool:
    """gRPC wakes all event loops that use it through one socket. One handles the event, and the others log an error."""
    error = record.exc_info[1] if record.exc_info else None
    return not (isinstance(error, BlockingIOError) and "PollerCompletionQueue._handle_events" in record.getMessage())


class _LoopThread(threading.Thread):
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.process_id = os.getpid()
        logging.getLogger("asyncio").addFilter(_is_reportable)
        super().__init__(target=self.loop.run_forever, name="varve-client", daemon=True)
        self.start()

    def check_process(self) -> None:
        if os.getpid() != self.process_id:
            raise RuntimeError(
                "This process was forked after varve.connect, which gRPC does not support; "
                "connect only after the fork, or use the start method 'spawn' or 'forkserver'"
            )


_get_loop_thread = functools.cache(_LoopThread)
_LOOP_THREAD_LOCK = threading.Lock()


class Session:
    """Runs coroutines for any thread. Only they use the router, so it needs no lock."""

    def __init__(self, router: Router) -> None:
        with _LOOP_THREAD_LOCK:
            self._thread = _get_loop_thread()
        self._thread.check_process()
        self._loop = self._thread.loop
        self._queued_calls: deque[tuple[Call[Any], int]] = deque()
        self._is_start_scheduled = False
        self.keys = KeyRegistry()
        # Only the event loop changes the rest.
        self.router = router
        self._tasks: dict[Call[Any], asyncio.Task[None]] = {}
        self._pending_bytes = 0
        self._capacity: Future[None] | None = None
        self._is_closing = False
        self._is_closed = False
        atexit.register(self._close_at_exit)

    def get_pending_capacity(self) -> Future[None] | None:
        """While pending calls hold too much memory, returns the future that a new mutation must wait for."""
        self._thread.check_process()
        return None if threading.current_thread() is self._thread else self._capacity

    def start_call(self, function: Callable[[], Awaitable[_T]]) -> Call[_T]:
        call = Call(self._loop, function, None)
        self._queue_call(call, 0)
        return call

    def start_mutation(
        self, job: Job, function: Callable[[], Awaitable[CommitResult]], byte_count: int
    ) -> CommitFuture:
        call = CommitFuture(self._loop, function, job)
        self._queue_call(call, byte_count)
        return call

    def start_close(self) -> Future[None]:
        self.check_thread()
        atexit.unregister(self._close_at_exit)
        closed: Future[None] = Future()
        closed.set_running_or_notify_cancel()
        if os.getpid() == self._thread.process_id:
            asyncio.run_coroutine_threadsafe(self._finish_calls(closed), self._loop)
        else:
            closed.set_result(None)
        return closed

    def check_thread(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("A future's callback runs on the client's thread, and must not make a blocking call")

    def _queue_call(self, call: Call[Any], byte_count: int) -> None:
        self._thread.check_process()
        self._queued_calls.append((call, byte_count + _CALL_OVERHEAD_BYTES))
        if not self._is_start_scheduled:
            self._loop.call_soon_threadsafe(self._start_queued_calls)

    def _close_at_exit(self) -> None:
        self.start_close().result()

    async def _finish_calls(self, closed: Future[None]) -> None:
        try:
            self._start_queued_calls()
            self._is_closing = True
            # A pending mutation can still start reads, as a delete does for its predicate.
            await asyncio.gather(*(task for call, task in self._tasks.items() if isinstance(call, CommitFuture)))
            self._is_closed = True
            await asyncio.gather(*self._tasks.values())
            await self.router.close()
        finally:
            closed.set_result(None)

    def _start_queued_calls(self, is_scheduled: bool = False) -> None:
        if is_scheduled:
            self._is_start_scheduled = False
        has_calls = bool(self._queued_calls)
        for _ in range(len(self._queued_calls)):
            call, byte_count = self._queued_calls.popleft()
            if self._is_closed or (self._is_closing and isinstance(call, CommitFuture)):
                call.set_exception(RuntimeError("The client is closed"))
                continue
            self._tasks[call] = self._loop.create_task(self._run_call(call, byte_count))
        if has_calls and len(self._tasks) >= _BUSY_CALL_COUNT and not self._is_start_scheduled:
            self._is_start_scheduled = True
            interval = min(_MAX_BATCH_INTERVAL_SECONDS, _BATCH_SECONDS_PER_PENDING_CALL * len(self._tasks))
            self._loop.call_later(interval, self._start_queued_calls, True)

    async def _run_call(self, call: Call[Any], byte_count: int) -> None:
        self._add_pending_bytes(byte_count)
        try:
            await call.run_function()
        finally:
            self._add_pending_bytes(-byte_count)
            del self._tasks[call]

    def _add_pending_bytes(self, byte_count: int) -> None:
        self._pending_bytes += byte_count
        if self._pending_bytes >= _MAX_PENDING_BYTES and self._capacity is None:
            capacity: Future[None] = Future()
            capacity.set_running_or_notify_cancel()
            self._capacity = capacity
        elif self._pending_bytes < _MAX_PENDING_BYTES and self._capacity is not None:
            capacity, self._capacity = self._capacity, None
            capacity.set_result(None)
