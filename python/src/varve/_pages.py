"""Fetches the rows of blocks from a node, as packed pages of several blocks or as Arrow pages of one."""

import functools
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Iterator
from concurrent.futures import Future
from typing import NamedTuple, TypeVar

import pyarrow as pa

from varve._arrow import decompress_batch
from varve._packed import can_pack, is_text_type, unpack_column
from varve._runner import Runner
from varve._threads import run_in_pool
from varve._types import estimate_null_bytes
from varve.errors import InvalidRequestError
from varve.v1.failure_pb2 import UNSUPPORTED_PROTOCOL, Failure
from varve.v1.rows_pb2 import BlockSelection, RowPage
from varve.v1.service_pb2 import Request

_T = TypeVar("_T")

_MAX_PENDING_BYTES = 256 << 20
_MAX_PENDING_REQUEST_COUNT = 32
_MAX_INLINE_BYTES = 256 << 10
_MAX_NULL_BYTES = 16 << 20
_MAX_PACKED_BLOCK_COUNT = 32
# These are the node's limits.
_MAX_PACKED_STORED_BYTES = 8 << 20
_MAX_PACKED_BYTES = 12 << 20
_MAX_PACKED_VALUE_COUNT = 2 << 20


class BlockRead(NamedTuple):
    version: int
    selection: BlockSelection
    row_count: int
    """Without a filter, the read returns this many rows."""
    stored_size: int
    uncompressed_size: int
    group: object = None
    """Only blocks with equal groups, and so with one version, share a page."""


class _PendingPage(NamedTuple):
    blocks: list[BlockRead]
    byte_count: float
    result: Future[tuple[list[pa.RecordBatch], int]]
    """The rows, and the number of `blocks` that they cover."""


class PageScan:
    """Reads the same columns of blocks, in order and ahead of its consumer."""

    def __init__(
        self, runner: Runner, request: Request, schema: pa.Schema, packed_schema: pa.Schema, column_share: float
    ) -> None:
        """`request` is a `read_rows` without a block. `packed_schema` is `schema`, with any of its compact types."""
        self._runner = runner
        self._request = request
        self._schema = schema
        self._packed_schema = packed_schema
        self._column_share = column_share
        self._can_pack = all(map(can_pack, schema.types))
        self._has_text = any(map(is_text_type, schema.types))
        self._selected_share = 1.0
        """Of the rows of the last page's blocks."""
        self._max_block_count = _MAX_PACKED_BLOCK_COUNT
        """It falls once a node ends a page early, because the columns are larger than their share."""

    async def read_blocks(
        self, blocks: AsyncIterator[BlockRead]
    ) -> AsyncGenerator[tuple[object, Iterator[pa.RecordBatch]], None]:
        """Yields the group and the rows of each page."""
        pages: deque[_PendingPage] = deque()

        async def finish_page() -> tuple[object, Iterator[pa.RecordBatch]]:
            page = pages.popleft()
            batches, block_count = await self._runner.wait_for_future(page.result)
            row_count = sum(block.row_count for block in page.blocks[:block_count])
            self._selected_share = sum(map(len, batches)) / max(1, row_count)
            if block_count < len(page.blocks):
                self._max_block_count = block_count
                pages.appendleft(self._start_page(page.blocks[block_count:]))
            is_packed = self._is_packed(page.blocks[0])
            return page.blocks[0].group, iter(batches) if is_packed else _add_null_columns(batches, self._schema)

        try:
            async for joined in self._join_blocks(blocks):
                pages.append(self._start_page(joined))
                while (
                    len(pages) > _MAX_PENDING_REQUEST_COUNT
                    or sum(page.byte_count for page in pages) > _MAX_PENDING_BYTES
                ):
                    yield await finish_page()
            while pages:
                yield await finish_page()
        finally:
            for page in pages:
                page.result.cancel()

    async def _join_blocks(self, blocks: AsyncIterator[BlockRead]) -> AsyncIterator[list[BlockRead]]:
        joined: list[BlockRead] = []
        stored_bytes = page_bytes = 0.0
        async for block in blocks:
            block_bytes = self._estimate_bytes(block) * self._selected_share
            fetched_bytes = block.stored_size * (self._column_share if block.selection.HasField("head") else 1)
            if joined and (
                len(joined) >= self._max_block_count
                or stored_bytes + fetched_bytes > _MAX_PACKED_STORED_BYTES
                or page_bytes + block_bytes > _MAX_PACKED_BYTES
                or block.group != joined[0].group
                or not (self._is_packed(block) and self._is_packed(joined[0]))
            ):
                yield joined
                joined, stored_bytes, page_bytes = [], 0.0, 0.0
            joined.append(block)
            stored_bytes += fetched_bytes
            page_bytes += block_bytes
        if joined:
            yield joined

    def _is_packed(self, block: BlockRead) -> bool:
        return self._can_pack and block.row_count * len(self._schema) <= _MAX_PACKED_VALUE_COUNT

    def _estimate_bytes(self, block: BlockRead) -> float:
        content_bytes = block.uncompressed_size * self._column_share
        if not self._is_packed(block):
            return 2 * content_bytes
        has_all_rows = not block.selection.selected_rows
        return 8 * block.row_count * len(self._schema) + (content_bytes if self._has_text and has_all_rows else 0)

    def _start_page(self, blocks: list[BlockRead]) -> _PendingPage:
        read_page = self._read_packed_page if self._is_packed(blocks[0]) else self._read_arrow_pages
        byte_count = sum(map(self._estimate_bytes, blocks))
        call = self._runner.session.start_call(functools.partial(read_page, blocks))
        return _PendingPage(blocks, byte_count if len(blocks) == 1 else min(byte_count, _MAX_PACKED_BYTES), call)

    def _create_request(self, version: int) -> Request:
        request = Request()
        request.CopyFrom(self._request)
        request.read_rows.version = version
        return request

    async def _read_packed_page(self, blocks: list[BlockRead]) -> tuple[list[pa.RecordBatch], int]:
        request = self._create_request(blocks[0].version)
        request.read_rows.packed_blocks.extend(block.selection for block in blocks)
        page = (await self._runner.session.router.send_read(request)).row_page
        if not page.packed_block_count:
            message = "The node cannot pack rows, because its release is older than this client's; upgrade it first"
            raise InvalidRequestError(Failure(code=UNSUPPORTED_PROTOCOL, message=message))
        if not page.total_row_count:
            return [], page.packed_block_count
        byte_count = sum(8 * page.total_row_count + column.text_size for column in page.packed_columns)
        return [await _run_decoder(functools.partial(self._unpack_page, page), byte_count)], page.packed_block_count

    def _unpack_page(self, page: RowPage) -> pa.RecordBatch:
        columns = zip(page.packed_columns, self._packed_schema.types, strict=True)
        arrays = [unpack_column(column, page.total_row_count, target) for column, target in columns]
        return pa.RecordBatch.from_arrays(arrays, schema=self._packed_schema)

    async def _read_arrow_pages(self, blocks: list[BlockRead]) -> tuple[list[pa.RecordBatch], int]:
        [block] = blocks
        request = self._create_request(block.version)
        read = request.read_rows
        read.block_id = block.selection.block_id
        read.selected_rows = block.selection.selected_rows
        if block.selection.HasField("head"):
            read.head.CopyFrom(block.selection.head)
        batches: list[pa.RecordBatch] = []
        row_count = block.row_count
        while read.first_row < row_count:
            page = (await self._runner.session.router.send_read(request)).row_page
            row_count = page.total_row_count
            if not page.uncompressed_size:
                return [create_batch_without_columns(row_count)], 1
            batches.append(await _run_decoder(functools.partial(decompress_batch, page), page.uncompressed_size))
            read.first_row += batches[-1].num_rows
        return batches, 1


async def iterate_blocks(blocks: Iterable[BlockRead]) -> AsyncIterator[BlockRead]:
    for block in blocks:
        yield block


async def _run_decoder(decoder: Callable[[], _T], byte_count: int) -> _T:
    """The event loop alone would decode less than the nodes send."""
    return await run_in_pool(decoder) if byte_count > _MAX_INLINE_BYTES else decoder()


def create_batch_without_columns(row_count: int) -> pa.RecordBatch:
    return pa.record_batch({"": pa.nulls(row_count)}).select([])


def _add_null_columns(batches: list[pa.RecordBatch], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        arrays = dict(zip(batch.schema.names, batch.columns, strict=True))
        absent_fields = [field for field in schema if field.name not in arrays]
        row_bytes = max(1, sum(estimate_null_bytes(field.type) for field in absent_fields))
        slice_row_count = max(1, min(len(batch), _MAX_NULL_BYTES // row_bytes))
        nulls = {field.name: pa.nulls(slice_row_count, field.type) for field in absent_fields}
        for start in range(0, len(batch), slice_row_count):
            count = min(slice_row_count, len(batch) - start)
            columns = [
                _slice_array(arrays[field.name], start, count) if field.name in arrays else nulls[field.name][:count]
                for field in schema
            ]
            yield pa.record_batch(columns, schema)


def _slice_array(array: pa.Array, start: int, count: int) -> pa.Array:
    """The result has the offset 0, because DuckDB does not apply a struct's offset to its grandchildren."""
    return pa.concat_arrays([array.slice(start, count)]) if start else array.slice(0, count)
