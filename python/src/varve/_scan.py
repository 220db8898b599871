"""Reads a typed table, whose blocks nodes decode."""

import functools
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future

import pyarrow as pa

from varve._arrow import decompress_batch
from varve._session import Session
from varve.errors import InvalidRequestError
from varve.v1.failure_pb2 import INVALID_ARGUMENT, Failure
from varve.v1.read_pb2 import BlockDescriptor, ListBlocks
from varve.v1.rows_pb2 import ReadRows
from varve.v1.service_pb2 import Request

_MAX_PREFETCH_BYTES = 32 << 20
_MAX_PREFETCH_BLOCK_COUNT = 32


def is_typed_table(metadata: bytes) -> bool:
    return metadata.startswith(b"varve.table.v")


def check_typed_table(table: str, metadata: bytes) -> None:
    if not is_typed_table(metadata):
        message = f"Table '{table}' holds raw blocks and has no schema"
        raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))


class TableReader:
    """One table in one version."""

    def __init__(self, session: Session, database: str, version: int, table: str) -> None:
        self._session = session
        self._database = database
        self._version = version
        self._table = table

    @functools.cached_property
    def metadata(self) -> bytes:
        listing = ListBlocks(version=self._version, table=self._table, limit=1)
        return self._session.send_read(Request(database=self._database, list_blocks=listing)).block_page.table.metadata

    @functools.cached_property
    def schema(self) -> pa.Schema:
        check_typed_table(self._table, self.metadata)
        response = self._session.send_read(self._create_read(block_id=0, columns=[], first_row=0))
        return decompress_batch(response.row_page.compressed_rows).schema

    def list_blocks(self) -> Iterator[BlockDescriptor]:
        request = Request(database=self._database, list_blocks=ListBlocks(version=self._version, table=self._table))
        while True:
            page = self._session.send_read(request).block_page
            yield from page.blocks
            if not page.has_more:
                return
            request.list_blocks.after_block_id = page.blocks[-1].id

    def scan_columns(self, columns: Sequence[str] | None) -> pa.RecordBatchReader:
        schema = self.schema if columns is None else pa.schema(map(self.schema.field, columns))
        return pa.RecordBatchReader.from_batches(schema, self._scan_blocks(schema))

    def _scan_blocks(self, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
        reads: deque[tuple[int, Future[list[pa.RecordBatch]]]] = deque()
        for block in self.list_blocks():
            if not schema.names:
                yield _create_batch_without_columns(_get_row_count(block))
                continue
            read = self._session.start_call(functools.partial(self._read_block, block, schema.names))
            reads.append((block.uncompressed_size, read))
            while len(reads) > _MAX_PREFETCH_BLOCK_COUNT or sum(size for size, _ in reads) > _MAX_PREFETCH_BYTES:
                yield from _add_null_columns(reads.popleft()[1].result(), schema)
        for _, read in reads:
            yield from _add_null_columns(read.result(), schema)

    async def _read_block(self, block: BlockDescriptor, columns: list[str]) -> list[pa.RecordBatch]:
        batches = []
        first_row = 0
        while first_row < _get_row_count(block):
            page = (await self._session.router.send_read(self._create_read(block.id, columns, first_row))).row_page
            if not page.compressed_rows:
                return [_create_batch_without_columns(_get_row_count(block))]
            batches.append(decompress_batch(page.compressed_rows))
            first_row += batches[-1].num_rows
        return batches

    def _create_read(self, block_id: int, columns: list[str], first_row: int) -> Request:
        read = ReadRows(
            version=self._version,
            table=self._table,
            block_id=block_id,
            table_metadata=self.metadata,
            columns=columns,
            first_row=first_row,
        )
        return Request(database=self._database, read_rows=read)


def _get_row_count(block: BlockDescriptor) -> int:
    if len(block.metadata) < 8 or not block.metadata.startswith(b"VTB1"):
        message = f"Block {block.id} has no row count; remove it with 'varve commit --remove {block.id}'"
        raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))
    return int.from_bytes(block.metadata[4:8])


def _create_batch_without_columns(row_count: int) -> pa.RecordBatch:
    return pa.record_batch({"": pa.nulls(row_count)}).select([])


def _add_null_columns(batches: list[pa.RecordBatch], schema: pa.Schema) -> Iterator[pa.RecordBatch]:
    for batch in batches:
        arrays = dict(zip(batch.schema.names, batch.columns, strict=True))
        yield pa.record_batch(
            [arrays[field.name] if field.name in arrays else pa.nulls(len(batch), field.type) for field in schema],
            schema,
        )
