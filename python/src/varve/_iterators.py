"""Iterators that keep failing after a failure. A generator alone reports its end instead, as if it were complete."""

from collections.abc import AsyncGenerator, AsyncIterator, Iterator
from typing import TypeVar

from varve._runner import complete_coroutine

_T = TypeVar("_T")


class AsyncResultIterator(AsyncIterator[_T]):
    def __init__(self, generator: AsyncGenerator[_T, None]) -> None:
        self._generator = generator
        self._failure: BaseException | None = None

    async def __anext__(self) -> _T:
        if isinstance(self._failure, Exception):
            raise self._failure
        if self._failure is not None:
            # Raising a cancellation again would cancel a task that nobody cancelled.
            message = f"The iteration was interrupted by {type(self._failure).__name__}; start a new one"
            raise RuntimeError(message) from self._failure
        try:
            return await anext(self._generator)
        except BaseException as failure:
            self._failure = failure
            raise

    async def aclose(self) -> None:
        await self._generator.aclose()


class ResultIterator(Iterator[_T]):
    """Its delegate must await only a `BlockingRunner`."""

    def __init__(self, delegate: AsyncResultIterator[_T]) -> None:
        self._delegate = delegate

    def __next__(self) -> _T:
        try:
            return complete_coroutine(anext(self._delegate))
        except StopAsyncIteration:
            raise StopIteration from None

    def close(self) -> None:
        complete_coroutine(self._delegate.aclose())
