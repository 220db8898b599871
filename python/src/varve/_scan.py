"""Reads a typed table, whose blocks nodes decode."""

import copy
import functools
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterator, Iterable, Iterator, Sequence
from concurrent.futures import Future

import pyarrow as pa

from varve._arrow import decompress_batch
from varve._iterators import AsyncResultIterator, ResultIterator
from varve._runner import BlockingRunner, Runner, complete_coroutine
from varve._threads import run_in_thread
from varve._types import estimate_null_bytes
from varve.errors import InvalidRequestError
from varve.v1.failure_pb2 import INVALID_ARGUMENT, Failure
from varve.v1.filter_pb2 import KeyFilter, PlanScan
from varve.v1.read_pb2 import BlockDescriptor, ListBlocks
from varve.v1.rows_pb2 import ChangedBlock, ReadRows
from varve.v1.service_pb2 import Request

_MAX_PREFETCH_BYTES = 96 << 20
_MAX_PREFETCH_BLOCK_COUNT = 48
_MAX_INLINE_PAGE_BYTES = 256 << 10
_MAX_NULL_BYTES = 16 << 20
_MAX_PLAN_LENGTH = 2 << 20


def is_typed_table(metadata: bytes) -> bool:
    return metadata.startswith(b"varve.table.v")


def check_typed_table(table: str, metadata: bytes) -> None:
    if not is_typed_table(metadata):
        message = f"Table '{table}' holds raw blocks and has no schema"
        raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))


class TableReader:
    """One table in one version."""

    def __init__(self, runner: Runner, database: str, version: int, table: str, metadata: bytes | None = None) -> None:
        self._runner = runner
        self._database = database
        self._version = version
        self.table = table
        self._metadata = metadata
        self._filter: KeyFilter | None = None
        self._schema: pa.Schema | None = None

    def with_runner(self, runner: Runner) -> "TableReader":
        reader = copy.copy(self)
        reader._runner = runner
        return reader

    async def get_metadata(self) -> bytes:
        if self._metadata is None:
            listing = ListBlocks(version=self._version, table=self.table, limit=1)
            response = await self._runner.send_read(Request(database=self._database, list_blocks=listing))
            self._metadata = response.block_page.table.metadata
        return self._metadata

    async def get_schema(self, columns: Sequence[str] | None = None) -> pa.Schema:
        if self._schema is None:
            check_typed_table(self.table, await self.get_metadata())
            response = await self._runner.send_read(self._create_read(block_id=0, columns=[]))
            self._schema = decompress_batch(response.row_page).schema
        return self._schema if columns is None else pa.schema(map(self._schema.field, columns))

    async def apply_plan(self, plan: str, stub_name: str) -> None:
        """Makes later listings and scans skip rows that the query with DuckDB's `plan` does not need."""
        if len(plan) <= _MAX_PLAN_LENGTH:
            scan = PlanScan(version=self._version, table=self.table, duckdb_plan=plan, stub_name=stub_name)
            key_filter = (await self._runner.send_read(Request(database=self._database, plan_scan=scan))).key_filter
            self._filter = key_filter if key_filter.ByteSize() else None

    async def list_blocks(self) -> AsyncGenerator[BlockDescriptor, None]:
        listing = ListBlocks(
            version=self._version, table=self.table, accepts_deletion_vectors=True, filter=self._filter
        )
        request = Request(database=self._database, list_blocks=listing)
        while True:
            page = (await self._runner.send_read(request)).block_page
            for block in page.blocks:
                yield block
            if not page.has_more:
                return
            request.list_blocks.after_block_id = page.last_block_id or page.blocks[-1].id

    def open_blocking_reader(self, columns: Sequence[str] | None) -> pa.RecordBatchReader:
        assert isinstance(self._runner, BlockingRunner)
        schema = complete_coroutine(self.get_schema(columns))
        return pa.RecordBatchReader.from_batches(schema, ResultIterator(self.scan_columns(columns)))

    def scan_columns(self, columns: Sequence[str] | None) -> AsyncResultIterator[pa.RecordBatch]:
        return AsyncResultIterator(self._generate_batches(columns))

    async def read_blocks(
        self, blocks: Iterable[BlockDescriptor], columns: Sequence[str]
    ) -> AsyncGenerator[tuple[BlockDescriptor, Iterator[pa.RecordBatch]], None]:
        """Yields each of `blocks` with all of its rows, even those that a plan does not need."""

        async def generate_blocks() -> AsyncGenerator[BlockDescriptor, None]:
            for block in blocks:
                yield block

        async for read in self._prefetch_blocks(generate_blocks(), await self.get_schema(columns), None):
            yield read

    async def _generate_batches(self, columns: Sequence[str] | None) -> AsyncGenerator[pa.RecordBatch, None]:
        schema = await self.get_schema(columns)
        if not schema.names:
            async for block in self.list_blocks():
                yield _create_batch_without_columns(_get_row_count(block))
            return
        async for _, batches in self._prefetch_blocks(self.list_blocks(), schema, self._filter):
            for batch in batches:
                yield batch

    async def _prefetch_blocks(
        self, blocks: AsyncIterator[BlockDescriptor], schema: pa.Schema, row_filter: KeyFilter | None
    ) -> AsyncGenerator[tuple[BlockDescriptor, Iterator[pa.RecordBatch]], None]:
        reads: deque[tuple[BlockDescriptor, Future[list[pa.RecordBatch]]]] = deque()
        max_block_bytes = _MAX_PREFETCH_BYTES * len(await self.get_schema()) / len(schema)

        async def finish_read() -> tuple[BlockDescriptor, Iterator[pa.RecordBatch]]:
            block, read = reads.popleft()
            return block, _add_null_columns(await self._runner.wait_for_future(read), schema)

        async for block in blocks:
            read_block = functools.partial(self._read_block, block, schema.names, row_filter)
            reads.append((block, self._runner.session.start_call(read_block)))
            while (
                len(reads) > _MAX_PREFETCH_BLOCK_COUNT
                or sum(read[0].uncompressed_size for read in reads) > max_block_bytes
            ):
                yield await finish_read()
        while reads:
            yield await finish_read()

    async def _read_block(
        self, block: BlockDescriptor, columns: list[str], row_filter: KeyFilter | None
    ) -> list[pa.RecordBatch]:
        request = self._create_read(block.id, columns)
        read = request.read_rows
        if row_filter is not None:
            read.filter.CopyFrom(row_filter)
        if block.HasField("head") and (row_filter is not None or len(columns) < len(self._schema or ())):
            read.head.CopyFrom(block.head)
        return await self._read_pages(request) if _get_row_count(block) else []

    async def read_changed_rows(self, block: ChangedBlock) -> list[pa.RecordBatch]:
        """Returns the rows of an earlier change in this version's schema. It must run on the client's thread."""
        assert self._schema is not None
        request = self._create_read(block.block_id, [])
        request.read_rows.version = block.version - block.is_delete
        request.read_rows.selected_rows = block.selected_rows
        return list(_add_null_columns(await self._read_pages(request), self._schema))

    async def _read_pages(self, request: Request) -> list[pa.RecordBatch]:
        batches: list[pa.RecordBatch] = []
        read = request.read_rows
        row_count = 1
        while read.first_row < row_count:
            page = (await self._runner.session.router.send_read(request)).row_page
            row_count = page.total_row_count
            if not page.uncompressed_size:
                return [_create_batch_without_columns(row_count)]
            # One thread decompresses less than the nodes send.
            decompress = functools.partial(decompress_batch, page)
            is_large = page.uncompressed_size > _MAX_INLINE_PAGE_BYTES
            batches.append(await run_in_thread(decompress) if is_large else decompress())
            read.first_row += batches[-1].num_rows
        return batches

    def _create_read(self, block_id: int, columns: list[str]) -> Request:
        read = ReadRows(
            version=self._version,
            table=self.table,
            block_id=block_id,
            table_metadata=self._metadata,
            columns=columns,
        )
        return Request(database=self._database, read_rows=read)


def _get_row_count(block: BlockDescriptor) -> int:
    """Returns the number of rows that are not marked, which are those that read_rows returns."""
    if len(block.metadata) < 8 or not block.metadata.startswith(b"VTB1"):
        message = f"Block {block.id} has no row count; remove it with 'varve commit --remove {block.id}'"
        raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))
    return int.from_bytes(block.metadata[4:8]) - len(block.deletion_vector.rows)


def _create_batch_without_columns(row_count: int) -> pa.RecordBatch:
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
