"""Background work that continues after the main thread has ended, when Python's executors refuse it."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

_T = TypeVar("_T")

# More threads only compete for the GIL: with four, a full scan took half as long again (journal/scan-speed.md).
_POOL = ThreadPoolExecutor(2, "varve-decoder")


def start_thread(function: Callable[[], _T]) -> Future[_T]:
    """Runs `function` on a new thread or, within an exit handler, on the calling one."""
    result: Future[_T] = Future()
    result.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)

    try:
        threading.Thread(target=run_function, name="varve-worker", daemon=False).start()
    except RuntimeError:
        run_function()
    return result


async def run_in_thread(function: Callable[[], _T]) -> _T:
    return await asyncio.wrap_future(start_thread(function))


async def run_in_pool(computation: Callable[[], _T]) -> _T:
    """Runs a `computation` that never waits. Unlike a new thread, one of the pool reuses its allocator's memory."""
    try:
        result = _POOL.submit(computation)
    except RuntimeError:
        result = start_thread(computation)
    return await asyncio.wrap_future(result)
