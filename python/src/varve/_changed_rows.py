"""Reads the rows that a range of versions inserted and deleted. A node tells which they are."""

import collections
import itertools
from collections.abc import Sequence

import pyarrow as pa

from varve._pages import BlockRead, iterate_blocks
from varve._runner import Runner
from varve._scan import TableReader
from varve.errors import InvalidRequestError
from varve.rows import Rows
from varve.v1.failure_pb2 import INVALID_ARGUMENT, Failure
from varve.v1.read_pb2 import GetSnapshot
from varve.v1.rows_pb2 import BlockSelection, ChangedBlock, PlanChanges
from varve.v1.service_pb2 import Request

_CHANGE_FIELDS = [pa.field("_change", pa.string()), pa.field("_version", pa.int64())]


async def read_changed_rows(
    runner: Runner,
    database: str,
    table: str,
    from_version: int,
    to_version: int | None,
    delete_columns: Sequence[str] | None,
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
    table_schema = await reader.get_schema()
    for name in table_schema.names:
        if name.lower() in (field.name for field in _CHANGE_FIELDS):
            message = f"The table has a column '{name}', which is the name of a column of its changes; rename it"
            raise InvalidRequestError(Failure(code=INVALID_ARGUMENT, message=message))
    delete_names = table_schema.names if delete_columns is None else _find_names(table_schema, delete_columns)
    schema = pa.schema([*_CHANGE_FIELDS, *table_schema])
    batches_by_run: dict[int, list[pa.RecordBatch]] = collections.defaultdict(list)
    runs = [list(run) for _, run in itertools.groupby(blocks, lambda block: (block.version, block.is_delete))]
    # A scan has one list of columns.
    for kinds in [(False, True)] if delete_names == table_schema.names else [(False,), (True,)]:
        scan = await reader.create_scan(table_schema.names if False in kinds else delete_names)
        reads = (
            _describe_read(block, index, needs_all_bytes=False in kinds)
            for index, run in enumerate(runs)
            for block in run
            if block.is_delete in kinds
        )
        async for index, batches in scan.read_blocks(iterate_blocks(reads)):
            assert isinstance(index, int)
            batches_by_run[index] += (_add_columns(batch, runs[index][0], schema) for batch in batches)
    ordered_batches = [batch for index in sorted(batches_by_run) for batch in batches_by_run[index]]
    return Rows(pa.Table.from_batches(ordered_batches, schema), changes.to_version)


def _find_names(schema: pa.Schema, columns: Sequence[str]) -> list[str]:
    names = {name.lower() for name in ([columns] if isinstance(columns, str) else columns)}
    found_names = [name for name in schema.names if name.lower() in names]
    if not names or len(found_names) < len(names):
        raise ValueError(f"delete_columns is {columns!r}; expected one or more of the table's columns {schema.names}")
    return found_names


def _describe_read(block: ChangedBlock, run_index: int, *, needs_all_bytes: bool) -> BlockRead:
    head = None if needs_all_bytes or not block.HasField("head") else block.head
    selection = BlockSelection(block_id=block.block_id, head=head, selected_rows=block.selected_rows)
    version = block.version - block.is_delete
    return BlockRead(version, selection, block.row_count, block.stored_size, block.uncompressed_size, run_index)


def _add_columns(rows: pa.RecordBatch, change: ChangedBlock, schema: pa.Schema) -> pa.RecordBatch:
    """Adds the columns of the change, and nulls for those that were not read."""
    values = "delete" if change.is_delete else "insert", change.version
    arrays = dict(zip(rows.schema.names, rows.columns, strict=True))
    fields = list(schema)[len(values) :]
    columns = [arrays[field.name] if field.name in arrays else pa.nulls(len(rows), field.type) for field in fields]
    return pa.record_batch([*(pa.repeat(value, len(rows)) for value in values), *columns], schema)
