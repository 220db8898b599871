"""The thread that runs a client's calls."""

import asyncio
import atexit
import functools
import os
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from varve._router import Router
from varve.v1.service_pb2 import Request, Response

_T = TypeVar("_T")

_MAX_PENDING_BYTES = 256 << 20
_CALL_OVERHEAD_BYTES = 64 << 10

# A busy client starts its calls in batches, because a wakeup and a message cost more than a call.
_BUSY_CALL_COUNT = 16
_BUSY_INTERVAL_SECONDS = 0.004


class _LoopThread(threading.Thread):
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.process_id = os.getpid()
        super().__init__(target=self.loop.run_forever, name="varve-client", daemon=True)
        self.start()

    def check_process(self) -> None:
        if os.getpid() != self.process_id:
            raise RuntimeError(
                "This process was forked after varve.connect, which gRPC does not support; "
                "connect only after the fork, or use the start method 'spawn' or 'forkserver'"
            )


# gRPC supports only one event loop in a process.
_get_loop_thread = functools.cache(_LoopThread)
_LOOP_THREAD_LOCK = threading.Lock()


class Session:
    """Runs coroutines for any thread. Only they use the router, so it needs no lock."""

    def __init__(self, router: Router) -> None:
        with _LOOP_THREAD_LOCK:
            self._thread = _get_loop_thread()
        self._thread.check_process()
        self._loop = self._thread.loop
        self._queued_calls: deque[tuple[Callable[[], Awaitable[Any]], Future[Any], int]] = deque()
        self._is_start_scheduled = False
        # Only the event loop changes the rest.
        self.router = router
        self._tasks: set[asyncio.Task[None]] = set()
        self._pending_bytes = 0
        self._has_capacity = threading.Event()
        self._is_closed = False
        atexit.register(self.close)

    def start_call(self, call: Callable[[], Awaitable[_T]], byte_count: int = 0) -> Future[_T]:
        """Waits while pending calls hold too much memory. Cancelling the future has no effect."""
        self._thread.check_process()
        while self._pending_bytes >= _MAX_PENDING_BYTES and threading.current_thread() is not self._thread:
            self._has_capacity.wait()
        future: Future[_T] = Future()
        future.set_running_or_notify_cancel()
        self._queued_calls.append((call, future, byte_count + _CALL_OVERHEAD_BYTES))
        if not self._is_start_scheduled:
            self._loop.call_soon_threadsafe(self._start_queued_calls)
        return future

    def run_call(self, call: Callable[[], Awaitable[_T]], byte_count: int = 0) -> _T:
        self.check_thread()
        return self.start_call(call, byte_count).result()

    def send_read(self, request: Request) -> Response:
        return self.run_call(lambda: self.router.send_read(request))

    def close(self) -> None:
        self.check_thread()
        atexit.unregister(self.close)
        if os.getpid() == self._thread.process_id:
            asyncio.run_coroutine_threadsafe(self._finish_calls(), self._loop).result()

    def check_thread(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("A future's callback runs on the client's thread, and must not make a blocking call")

    async def _finish_calls(self) -> None:
        self._start_queued_calls()
        self._is_closed = True
        await asyncio.gather(*self._tasks)
        await self.router.close()

    def _start_queued_calls(self, is_scheduled: bool = False) -> None:
        if is_scheduled:
            self._is_start_scheduled = False
        has_calls = bool(self._queued_calls)
        for _ in range(len(self._queued_calls)):
            call, future, byte_count = self._queued_calls.popleft()
            if self._is_closed:
                future.set_exception(RuntimeError("The client is closed"))
                continue
            task = self._loop.create_task(self._complete_call(call, future, byte_count))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        if has_calls and len(self._tasks) >= _BUSY_CALL_COUNT and not self._is_start_scheduled:
            self._is_start_scheduled = True
            self._loop.call_later(_BUSY_INTERVAL_SECONDS, self._start_queued_calls, True)

    async def _complete_call(self, call: Callable[[], Awaitable[_T]], future: Future[_T], byte_count: int) -> None:
        self._add_pending_bytes(byte_count)
        try:
            future.set_result(await call())
        except Exception as error:
            future.set_exception(error)
        finally:
            self._add_pending_bytes(-byte_count)

    def _add_pending_bytes(self, byte_count: int) -> None:
        self._pending_bytes += byte_count
        if self._pending_bytes >= _MAX_PENDING_BYTES:
            self._has_capacity.clear()
        elif not self._has_capacity.is_set():
            self._has_capacity.set()
