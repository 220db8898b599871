"""Selects the rows of a table for which an SQL predicate is true."""

import contextlib
import functools
from collections.abc import AsyncGenerator, Sequence

import duckdb
import pyarrow as pa

from varve._duckdb import DuckDb, get_input_type, parse_query, plan_scans, quote_name
from varve._runner import BlockingRunner, Runner, complete_coroutine
from varve._scan import TableReader
from varve._types import cast_columns


class Predicate:
    """It sees one row, with the types of `Snapshot.sql`. Its methods block, and it must be closed."""

    def __init__(self, reader: TableReader, text: str) -> None:
        """`reader` must have a `BlockingRunner`, and afterwards skips rows that cannot match."""
        self._database = DuckDb.open()
        self._table = reader.table
        self._text = text
        try:
            self.columns = self._plan_scan(reader)
        except BaseException:
            self.close()
            raise

    def match_rows(self, batch: pa.RecordBatch) -> pa.Array:
        """Returns a boolean for each row of `batch`, which has at least the predicate's `columns`."""
        rows = self._database.connection.from_arrow(cast_columns(batch.select(self.columns), get_input_type))
        matches = rows.set_alias(self._table).select(f"CASE WHEN ({self._text}\n) THEN true ELSE false END")
        return matches.to_arrow_table().column(0).combine_chunks()

    def close(self) -> None:
        self._database.close()

    def _plan_scan(self, reader: TableReader) -> list[str]:
        connection = self._database.connection
        schema = complete_coroutine(reader.get_schema())
        # Without parentheses, a predicate cannot close those of the other queries.
        nodes = parse_query(connection, f"SELECT 1 WHERE {self._text}")
        if any(node.get("class") in ("SUBQUERY", "STAR", "POSITIONAL_REFERENCE") for node in nodes):
            raise duckdb.BinderException("The filter has a subquery, COLUMNS or *; expected columns by their names")
        names = {name.lower() for node in nodes if node.get("class") == "COLUMN_REF" for name in node["column_names"]}
        reads_whole_row = any(
            [name.lower() for name in node.get("column_names", ())] == [self._table.lower()] for node in nodes
        )
        columns = [name for name in schema.names if reads_whole_row or name.lower() in names] or schema.names[:1]
        no_rows = pa.table({name: pa.nulls(0, get_input_type(schema.field(name).type)) for name in columns})
        connection.from_arrow(no_rows).create_view(self._table)
        query = f"SELECT 1 FROM {quote_name(self._table)} WHERE ({self._text}\n)"
        # Refuses aggregates and unknown columns, even if no block is read.
        connection.execute(f"DESCRIBE {query}")
        plan_scans(connection, query, (), {self._table: reader})
        return columns


async def scan_matching_rows(
    runner: Runner, reader: TableReader, columns: Sequence[str] | None, text: str
) -> AsyncGenerator[pa.RecordBatch, None]:
    """Yields `columns` of the rows for which the predicate `text` is true."""
    names = (await reader.get_schema(columns)).names
    planned_reader = reader.with_runner(BlockingRunner(runner.session))
    with contextlib.closing(await runner.run_function(lambda: Predicate(planned_reader, text))) as predicate:
        scanned_names = list(dict.fromkeys([*names, *predicate.columns]))
        async for batch in planned_reader.with_runner(runner).scan_columns(scanned_names):
            matches = await runner.run_function(functools.partial(predicate.match_rows, batch))
            if matches.true_count:
                yield batch.filter(matches).select(names)
