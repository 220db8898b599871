"""The thread that runs a client's calls."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import TypeVar

from varve._router import Router
from varve.v1.service_pb2 import Request, Response

_T = TypeVar("_T")

_MAX_PENDING_BYTES = 256 << 20
_CALL_OVERHEAD_BYTES = 64 << 10


class Session:
    """Runs coroutines for any thread. Only they use the router's state, so it needs no lock."""

    def __init__(self, router: Router) -> None:
        self.router = router
        self._process_id = os.getpid()
        self._capacity = threading.Condition()
        self._pending_bytes = 0
        self._is_closed = False
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="varve-client", daemon=True)
        self._thread.start()

    def start_call(self, call: Callable[[], Awaitable[_T]], byte_count: int = 0) -> Future[_T]:
        """Waits while pending calls hold too much memory. Cancelling the future has no effect."""
        if os.getpid() != self._process_id:
            raise RuntimeError("The client was created before a fork; call varve.connect in each process")
        byte_count += _CALL_OVERHEAD_BYTES
        with self._capacity:
            if threading.current_thread() is not self._thread:
                self._capacity.wait_for(lambda: self._pending_bytes < _MAX_PENDING_BYTES)
            if self._is_closed:
                raise RuntimeError("The client is closed")
            future: Future[_T] = Future()
            future.set_running_or_notify_cancel()
            self._pending_bytes += byte_count
            self._loop.call_soon_threadsafe(self._create_task, call, future, byte_count)
        return future

    def run_call(self, call: Callable[[], Awaitable[_T]], byte_count: int = 0) -> _T:
        self.check_thread()
        return self.start_call(call, byte_count).result()

    def send_read(self, request: Request) -> Response:
        return self.run_call(lambda: self.router.send_read(request))

    def close(self) -> None:
        self.check_thread()
        if os.getpid() != self._process_id:
            return
        with self._capacity:
            if self._is_closed:
                return
            self._is_closed = True
            self._capacity.wait_for(lambda: self._pending_bytes == 0)
        asyncio.run_coroutine_threadsafe(self.router.close(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def check_thread(self) -> None:
        if threading.current_thread() is self._thread:
            raise RuntimeError("A future's callback runs on the client's thread, and must not make a blocking call")

    def _create_task(self, call: Callable[[], Awaitable[_T]], future: Future[_T], byte_count: int) -> None:
        # The event loop holds only a weak reference to a task.
        task = self._loop.create_task(self._complete_call(call, future, byte_count))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _complete_call(self, call: Callable[[], Awaitable[_T]], future: Future[_T], byte_count: int) -> None:
        try:
            future.set_result(await call())
        except Exception as error:
            future.set_exception(error)
        finally:
            with self._capacity:
                self._pending_bytes -= byte_count
                self._capacity.notify_all()
