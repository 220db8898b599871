"""Reads of one version."""

from collections.abc import AsyncIterator, Mapping, Sequence

import pyarrow as pa
import xxhash

from varve._iterators import AsyncResultIterator
from varve._runner import BlockingRunner, Runner
from varve._scan import TableReader, is_typed_table
from varve.errors import RejectedError
from varve.results import BlockInfo, convert_time
from varve.rows import Rows
from varve.v1.failure_pb2 import CORRUPT_DATA, Failure
from varve.v1.offset_pb2 import ListOffsets
from varve.v1.read_pb2 import ListTables, ReadBlock, SnapshotDescriptor, TableDescriptor
from varve.v1.service_pb2 import Request


class Snapshot:
    """One version of a database. It holds no resources, and does not keep the version from expiring."""

    def __init__(self, runner: Runner, database: str, descriptor: SnapshotDescriptor) -> None:
        self.version = descriptor.version
        self.commit_time = convert_time(descriptor.commit_time_ms)
        self._runner = runner
        self._database = database

    async def list_tables(self) -> list[str]:
        return [table.name async for table in self._list_descriptors()]

    async def get_schema(self, table: str) -> pa.Schema:
        return await self._open_table(table).get_schema()

    def scan_table(
        self, table: str, columns: Sequence[str] | None = None, *, filter: str | None = None
    ) -> AsyncIterator[pa.RecordBatch]:
        """Streams the rows in order, in bounded memory. `filter` is an SQL predicate on any of the table's columns."""
        return self._scan_rows(self._open_table(table), columns, filter)

    async def read_table(self, table: str, columns: Sequence[str] | None = None, *, filter: str | None = None) -> Rows:
        """Returns all rows of `scan_table`."""
        reader = self._open_table(table)
        batches = [batch async for batch in self._scan_rows(reader, columns, filter)]
        return Rows(pa.Table.from_batches(batches, await reader.get_schema(columns)), self.version)

    async def sql(self, query: str, parameters: Sequence[object] | Mapping[str, object] = ()) -> Rows:
        """Runs one query in DuckDB's dialect, in this process. An invalid query raises `duckdb.Error`."""
        # Workers that only write need not load DuckDB.
        from varve._sql import Query

        # DuckDB's own threads read the tables.
        runner = BlockingRunner(self._runner.session)
        readers = {
            table.name: TableReader(runner, self._database, self.version, table.name, table.metadata)
            async for table in self._list_descriptors()
            if is_typed_table(table.metadata)
        }
        execution = Query(query, parameters, readers)
        try:
            return Rows(await self._runner.run_function(execution.fetch_result), self.version)
        finally:
            execution.interrupt()

    async def get_offset(self, name: str) -> int:
        """Returns 0 for an offset that no commit has set."""
        return await read_offset(self._runner, self._database, name, self.version)

    async def list_offsets(self, prefix: str = "") -> dict[str, int]:
        request = Request(database=self._database, list_offsets=ListOffsets(version=self.version, prefix=prefix))
        offsets: dict[str, int] = {}
        while True:
            page = (await self._runner.send_read(request)).offset_page
            offsets.update((offset.name, offset.value) for offset in page.offsets)
            if not page.has_more:
                return offsets
            request.list_offsets.after_name = page.offsets[-1].name

    def list_blocks(self, table: str) -> AsyncResultIterator[BlockInfo]:
        return AsyncResultIterator(
            BlockInfo(
                block.id,
                block.added_version,
                block.uncompressed_size,
                block.stored_size,
                block.metadata,
                tuple(block.deletion_vector.rows),
            )
            async for block in self._open_table(table).list_blocks()
        )

    async def get_table_metadata(self, table: str) -> bytes:
        return await self._open_table(table).get_metadata()

    async def read_block(self, table: str, block_id: int) -> bytes:
        read = ReadBlock(version=self.version, table=table, block_id=block_id)
        stored = (await self._runner.send_read(Request(database=self._database, read_block=read))).block_content
        content: bytes = pa.decompress(stored.data, stored.block.uncompressed_size, "zstd", asbytes=True)
        if xxhash.xxh3_128_digest(content) != stored.block.content_hash:
            message = f"Block {block_id} of table '{table}' does not match its content hash"
            raise RejectedError(Failure(code=CORRUPT_DATA, message=message))
        return content

    def _scan_rows(
        self, reader: TableReader, columns: Sequence[str] | None, predicate: str | None
    ) -> AsyncResultIterator[pa.RecordBatch]:
        if predicate is None:
            return reader.scan_columns(columns)
        if not isinstance(predicate, str):
            raise TypeError(f"filter is a {type(predicate).__name__}; expected the text of an SQL predicate")
        from varve._predicate import scan_matching_rows

        return AsyncResultIterator(scan_matching_rows(self._runner, reader, columns, predicate))

    def _open_table(self, table: str) -> TableReader:
        return TableReader(self._runner, self._database, self.version, table)

    async def _list_descriptors(self) -> AsyncIterator[TableDescriptor]:
        request = Request(database=self._database, list_tables=ListTables(version=self.version))
        while True:
            page = (await self._runner.send_read(request)).table_page
            for table in page.tables:
                yield table
            if not page.has_more:
                return
            request.list_tables.after_table = page.tables[-1].name


async def read_offset(runner: Runner, database: str, name: str, version: int | None) -> int:
    listing = ListOffsets(version=version, prefix=name, limit=1)
    offsets = (await runner.send_read(Request(database=database, list_offsets=listing))).offset_page.offsets
    return next((offset.value for offset in offsets if offset.name == name), 0)
