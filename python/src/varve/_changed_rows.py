"""Reads the rows that a range of versions inserted and deleted. A node tells which they are."""

import asyncio

import pyarrow as pa

from varve._runner import Runner
from varve._scan import TableReader
from varve.rows import Rows
from varve.v1.read_pb2 import GetSnapshot
from varve.v1.rows_pb2 import ChangedBlock, PlanChanges
from varve.v1.service_pb2 import Request

_CONCURRENCY = 32
_CHANGE_FIELDS = [pa.field("_change", pa.string()), pa.field("_version", pa.int64())]


async def read_changed_rows(
    runner: Runner, database: str, table: str, from_version: int, to_version: int | None
) -> Rows:
    response = await runner.send_read(Request(database=database, get_snapshot=GetSnapshot(version=to_version)))
    changes = PlanChanges(table=table, from_version=from_version, to_version=response.snapshot.version)
    blocks: list[ChangedBlock] = []
    while True:
        plan = (await runner.send_read(Request(database=database, plan_changes=changes))).change_plan
        blocks += plan.blocks
        if plan.last_version == changes.to_version:
            break
        changes.from_version = plan.last_version
    reader = TableReader(runner, database, changes.to_version, table)
    schema = pa.schema([*_CHANGE_FIELDS, *await reader.get_schema()])
    batches = await runner.run_call(lambda: _read_blocks(reader, blocks, schema))
    return Rows(pa.Table.from_batches(batches, schema), changes.to_version)


async def _read_blocks(reader: TableReader, blocks: list[ChangedBlock], schema: pa.Schema) -> list[pa.RecordBatch]:
    batches: list[list[pa.RecordBatch]] = [[] for _ in blocks]
    unread_blocks = enumerate(blocks)

    async def read_next_blocks() -> None:
        for index, block in unread_blocks:
            values = "delete" if block.is_delete else "insert", block.version
            for rows in await reader.read_changed_rows(block):
                columns = [pa.repeat(value, len(rows)) for value in values]
                batches[index].append(pa.record_batch([*columns, *rows.columns], schema))

    tasks = [asyncio.create_task(read_next_blocks()) for _ in range(_CONCURRENCY)]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    return [batch for block_batches in batches for batch in block_batches]
