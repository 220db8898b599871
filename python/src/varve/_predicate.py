"""Selects the rows of a table for which an SQL predicate is true."""

import contextlib
import functools
import re
from collections.abc import AsyncGenerator, Mapping, Sequence
from typing import Any

import duckdb
import pyarrow as pa

from varve._double_text import check_printable_doubles, may_misprint_doubles, may_misprint_type
from varve._duckdb import IS_DUCKDB_1, DuckDb, isolate_try_operators, parse_query, quote_name
from varve._optimizers import enable_optimizers, select_predicate_optimizers
from varve._plan import plan_query
from varve._plan_nodes import contains_type, list_operands, list_plan_nodes
from varve._runner import Runner
from varve._scan import TableReader
from varve._sql_types import format_decoder, get_input_type
from varve._time_text import ZONED_TIME_TYPE, check_printable_times
from varve._types import cast_columns

_TIME_WITH_NANOSECONDS = re.compile(r":\d\d\.\d{6}0*[1-9]")
_ORDERING_OPERATION = re.compile(r"COMPARE_(LESS|GREATER|BETWEEN)\w* |BOUND_FUNCTION (least|greatest|\w+_sort)")


class Predicate:
    """It sees one row, with the columns' SQL types. Its methods block, and it must be closed.

    DuckDB's optimizer takes no part in its result, nor in its plan. Both come from one DuckDB transaction, and so have
    one `now()`.
    """

    def __init__(self, table: str, schema: pa.Schema, text: str, renames: Mapping[str, str]) -> None:
        """`renames` has the names in `schema` of the columns that `text` may call by a former name, in lower case."""
        self._database = DuckDb.open()
        self._table = table
        self._text = text
        self._schema = schema
        try:
            self._prepare_statements(schema, renames)
        except BaseException:
            self.close()
            raise

    def match_rows(self, batch: pa.RecordBatch) -> pa.Array:
        """Returns a boolean for each row of `batch`, which has at least the predicate's `columns`."""
        batch = batch.select(self.columns)
        if self._prints_doubles:
            check_printable_doubles(batch)
        if self._prints_times:
            check_printable_times(batch, self._schema)
        rows = self._decode_rows(batch).select(self._aliases).set_alias(self._table)
        return rows.select(self._match_expression).to_arrow_table().column(0).combine_chunks()

    def close(self) -> None:
        self._database.close()

    def _decode_rows(self, rows: pa.Table | pa.RecordBatch) -> duckdb.DuckDBPyRelation:
        return self._database.connection.from_arrow(cast_columns(rows, get_input_type)).select(self._decoders)

    def _prepare_statements(self, schema: pa.Schema, renames: Mapping[str, str]) -> None:
        connection = self._database.connection
        # Without parentheses, a predicate cannot close those of the other queries.
        nodes = parse_query(connection, f"SELECT 1 WHERE {self._text}")
        if any(node.get("class") in ("SUBQUERY", "STAR", "POSITIONAL_REFERENCE") for node in nodes):
            raise duckdb.BinderException("The filter has a subquery, COLUMNS or *; expected columns by their names")
        columns_by_name = _find_columns(nodes, self._table, schema.names, renames)
        self.names = tuple(columns_by_name)
        """The names by which the predicate reads columns."""
        self.columns = list(dict.fromkeys(columns_by_name.values()))
        fields = list(map(schema.field, self.columns))
        _check_time_precision(self._text, fields)
        self._decoders = ", ".join(
            f"{format_decoder(connection, quote_name(field.name), field)} AS {quote_name(field.name)}"
            for field in fields
        )
        self._aliases = ", ".join(
            f"{quote_name(column)} AS {quote_name(name)}" for name, column in columns_by_name.items()
        )
        self._match_expression = f"CASE WHEN ({isolate_try_operators(self._text, nodes)}\n) THEN true ELSE false END"
        no_rows = pa.table({field.name: pa.nulls(0, get_input_type(field.type)) for field in fields})
        self._decode_rows(no_rows).create_view(self._table)
        table = quote_name(self._table)
        query = f"SELECT 1 FROM (SELECT {self._aliases} FROM {table}) AS {table} WHERE ({self._text}\n)"
        # Refuses aggregates and unknown columns, even if no block is read.
        connection.execute(f"DESCRIBE {query}")
        self.plan = plan_query(connection, query, (), [self._table], optimizers=())
        self._prints_doubles = may_misprint_doubles(self.plan.text)
        self._prints_times = may_misprint_type(self.plan.text, ZONED_TIME_TYPE)
        _check_bit_order(self.plan.text)
        enable_optimizers(connection, select_predicate_optimizers(nodes))


def _find_columns(
    nodes: list[dict[str, Any]], table: str, columns: list[str], renames: Mapping[str, str]
) -> dict[str, str]:
    """Returns at least one of `columns`, and all that the syntax tree `nodes` may read, by their names in it."""
    paths = [[name.lower() for name in node["column_names"]] for node in nodes if node.get("class") == "COLUMN_REF"]
    # The parser takes the s of s.lower() for a schema.
    functions = (node for node in nodes if node.get("class") == "FUNCTION")
    paths += [[name.lower() for name in (node["catalog"], node["schema"]) if name] for node in functions]
    names = {name for path in paths for name in path}
    reads_whole_row = [table.lower()] in paths and table.lower() not in map(str.lower, columns)
    found = {column: column for column in columns if reads_whole_row or column.lower() in names}
    found |= {name: column for name, column in renames.items() if name in names}
    return found or {columns[0]: columns[0]}


def _check_time_precision(text: str, fields: list[pa.Field]) -> None:
    """DuckDB would cut off the nanoseconds of a constant, and so select other rows than the command."""
    for field in fields:
        if str(pa.timestamp("ns", "UTC")) in str(field.type) and _TIME_WITH_NANOSECONDS.search(text):
            raise ValueError(f"DuckDB compares column '{field.name}' in microseconds, but the filter has nanoseconds")


def _check_bit_order(plan: str) -> None:
    """DuckDB 1.5 orders bit strings by their stored bytes, and the command by their bits."""
    for node in list_plan_nodes(plan) if IS_DUCKDB_1 and '"BIT"' in plan else ():
        is_ordering = _ORDERING_OPERATION.fullmatch(f"{node.get('type')} {node.get('name', '')}")
        if is_ordering and any(contains_type(operand, "BIT") for operand in list_operands(node)):
            raise ValueError("The filter compares the order of BIT values; cast them to VARCHAR")


async def scan_matching_rows(
    runner: Runner, reader: TableReader, columns: Sequence[str] | None, text: str
) -> AsyncGenerator[pa.RecordBatch, None]:
    """Yields `columns` of the rows for which the predicate `text` is true."""
    names = (await reader.get_schema(columns)).names
    schema = await reader.get_schema()
    with contextlib.closing(await runner.run_function(lambda: Predicate(reader.table, schema, text, {}))) as predicate:
        await reader.apply_plan(*predicate.plan)
        scanned_names = list(dict.fromkeys([*names, *predicate.columns]))
        async for batch in reader.scan_columns(scanned_names):
            matches = await runner.run_function(functools.partial(predicate.match_rows, batch))
            if matches.true_count:
                yield batch.filter(matches).select(names)
