"""Reads a typed table, whose blocks nodes decode."""

from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence

import pyarrow as pa

from varve._arrow import decompress_batch
from varve._iterators import AsyncResultIterator
from varve._packed import get_compact_type
from varve._pages import BlockRead, PageScan, create_batch_without_columns, iterate_blocks
from varve._runner import Runner
from varve.errors import InvalidRequestError
from varve.v1.failure_pb2 import INVALID_ARGUMENT, Failure
from varve.v1.filter_pb2 import KeyFilter, PlanScan
from varve.v1.read_pb2 import BlockDescriptor, ListBlocks
from varve.v1.rows_pb2 import BlockSelection, ReadRows
from varve.v1.service_pb2 import Request

_MAX_PLAN_LENGTH = 2 << 20
_MAX_CACHED_SCHEMA_COUNT = 64
# By table metadata, on which alone a node's answer depends.
_SCHEMAS: dict[bytes, pa.Schema] = {}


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

    async def get_metadata(self) -> bytes:
        if self._metadata is None:
            listing = ListBlocks(version=self._version, table=self.table, limit=1)
            response = await self._runner.send_read(Request(database=self._database, list_blocks=listing))
            self._metadata = response.block_page.table.metadata
        return self._metadata

    async def get_schema(self, columns: Sequence[str] | None = None) -> pa.Schema:
        if self._schema is None:
            check_typed_table(self.table, metadata := await self.get_metadata())
            if (schema := _SCHEMAS.get(metadata)) is None:
                schema = decompress_batch((await self._runner.send_read(self._create_read([]))).row_page).schema
                if len(_SCHEMAS) >= _MAX_CACHED_SCHEMA_COUNT:
                    _SCHEMAS.clear()
                _SCHEMAS[metadata] = schema
            self._schema = schema
        return self._schema if columns is None else pa.schema(map(self._schema.field, columns))

    async def apply_plan(self, plan: str, stub_names: Mapping[str, str]) -> None:
        """Makes later listings and scans skip rows that the query with DuckDB's `plan` does not need.

        `stub_names` has the stub of each table in the plan.
        """
        if len(plan) <= _MAX_PLAN_LENGTH:
            scan = PlanScan(version=self._version, table=self.table, duckdb_plan=plan, stub_name=stub_names[self.table])
            scan.joined_tables.update({stub: table for table, stub in stub_names.items() if table != self.table})
            key_filter = (await self._runner.send_read(Request(database=self._database, plan_scan=scan))).key_filter
            self._filter = key_filter if key_filter.ByteSize() else None

    def get_filter(self) -> KeyFilter:
        """Returns the result of `apply_plan`."""
        return self._filter or KeyFilter()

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

    def scan_columns(
        self, columns: Sequence[str] | None, *, is_compact: bool = False
    ) -> AsyncResultIterator[pa.RecordBatch]:
        """If `is_compact`, a batch may have the types of `get_compact_type`."""
        return AsyncResultIterator(self._generate_batches(columns, is_compact))

    async def read_blocks(
        self, blocks: Sequence[BlockDescriptor], columns: Sequence[str]
    ) -> AsyncGenerator[tuple[BlockDescriptor, Iterator[pa.RecordBatch]], None]:
        """Yields each of `blocks` with all of its rows, even those that a plan does not need."""
        scan = await self.create_scan(columns)
        reads = (self._describe_read(block, columns)._replace(group=index) for index, block in enumerate(blocks))
        async for index, batches in scan.read_blocks(iterate_blocks(reads)):
            assert isinstance(index, int)
            yield blocks[index], batches

    async def create_scan(
        self, columns: Sequence[str] | None, row_filter: KeyFilter | None = None, *, is_compact: bool = False
    ) -> PageScan:
        """The scan reads blocks of this or an earlier version, with this one's schema."""
        schema = await self.get_schema(columns)
        request = self._create_read(schema.names)
        if row_filter is not None:
            request.read_rows.filter.CopyFrom(row_filter)
        compact_fields = (field.with_type(get_compact_type(field.type)) for field in schema)
        packed_schema = pa.schema(compact_fields) if is_compact else schema
        return PageScan(self._runner, request, schema, packed_schema, len(schema) / len(await self.get_schema()))

    async def _generate_batches(
        self, columns: Sequence[str] | None, is_compact: bool
    ) -> AsyncGenerator[pa.RecordBatch, None]:
        schema = await self.get_schema(columns)
        if not schema.names:
            async for block in self.list_blocks():
                yield create_batch_without_columns(_get_row_count(block))
            return
        # A node returns a repeated column once.
        names = list(dict.fromkeys(schema.names))
        scan = await self.create_scan(names, self._filter, is_compact=is_compact)
        async for _, batches in scan.read_blocks(
            self._describe_read(block, names) async for block in self.list_blocks()
        ):
            for batch in batches:
                yield batch if names == schema.names else batch.select(schema.names)

    def _describe_read(self, block: BlockDescriptor, columns: Sequence[str]) -> BlockRead:
        needs_all_bytes = self._filter is None and len(columns) == len(self._schema or ())
        head = None if needs_all_bytes or not block.HasField("head") else block.head
        selection = BlockSelection(block_id=block.id, head=head)
        return BlockRead(self._version, selection, _get_row_count(block), block.stored_size, block.uncompressed_size)

    def _create_read(self, columns: list[str]) -> Request:
        read = ReadRows(version=self._version, table=self.table, table_metadata=self._metadata, columns=columns)
        return Request(database=self._database, read_rows=read)


def _get_row_count(block: BlockDescriptor) -> int:
    """Returns the number of rows that are not marked, which are those that read_rows returns."""
    if len(block.metadata) < 8 or not block.metadata.startswith(b"VTB1"):
        message = f"Block {block.id} has no row count; remove it with 'varve commit --remove {block.id}'"
        raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))
    return int.from_bytes(block.metadata[4:8]) - len(block.deletion_vector.rows)
