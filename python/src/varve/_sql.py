"""Runs a query in this process, with DuckDB."""

import json
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
import pyarrow.dataset

from varve._scan import TableReader

# DuckDB scans the first column if it needs none. No real column has such a long name.
_PLACEHOLDER = pa.field("_" * 256, pa.bool_())
_HUGEINT = pa.decimal256(39, 0)


def _narrow_field(field: pa.Field) -> pa.Field:
    """DuckDB reads no decimal of 256 bits. The cast of a value with 39 digits fails."""
    return field.with_type(pa.decimal128(38, 0)) if field.type == _HUGEINT else field


class _Scanner(NamedTuple):
    reader: pa.RecordBatchReader

    def to_reader(self) -> pa.RecordBatchReader:
        return self.reader


class _TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB tells only a dataset which columns it needs. It calls no other method than these."""

    def __init__(self, reader: TableReader, errors: list[Exception]) -> None:
        self._reader = reader
        self._errors = errors
        self._schema = pa.schema([_PLACEHOLDER, *map(_narrow_field, reader.schema)])

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: list[str] | None = None, filter: object = None) -> _Scanner:
        if filter is not None:
            raise NotImplementedError(f"DuckDB passed the filter {filter} to a scan; expected none")
        schema = pa.schema(map(self._schema.field, columns or self._schema.names))
        return _Scanner(pa.RecordBatchReader.from_batches(schema, self._scan_batches(schema.names)))

    def _scan_batches(self, columns: list[str]) -> Iterator[pa.RecordBatch]:
        try:
            for batch in self._reader.scan_columns([name for name in columns if name != _PLACEHOLDER.name]):
                if _HUGEINT in batch.schema.types:
                    batch = batch.cast(pa.schema(map(_narrow_field, batch.schema)))
                yield batch.append_column(_PLACEHOLDER, pa.nulls(len(batch), _PLACEHOLDER.type)).select(columns)
        except Exception as error:
            # DuckDB keeps only its text.
            self._errors.append(error)
            raise


def run_query(
    query: str, parameters: Sequence[object] | Mapping[str, object], tables: Mapping[str, TableReader]
) -> pa.Table:
    errors: list[Exception] = []
    with (
        tempfile.TemporaryDirectory(prefix="varve-sql-") as directory,
        duckdb.connect(config={"autoinstall_known_extensions": False, "temp_directory": directory}) as connection,
    ):
        # Arrow compares NaN differently, so no filter may reach a scan. The views' LIMIT stops the other filters.
        connection.execute(
            "SET disabled_optimizers = 'join_filter_pushdown';"
            "SET TimeZone = 'UTC'; SET python_enable_replacements = false; SET enable_external_access = false"
        )
        for name in _select_tables(connection, query, list(tables)):
            dataset = connection.from_arrow(_TableDataset(tables[name], errors))
            dataset.limit(1 << 61).select(f"* EXCLUDE ({_PLACEHOLDER.name})").create_view(name, replace=False)
        try:
            return connection.execute(query, parameters).to_arrow_table()
        except (duckdb.Error, OSError):
            if errors:
                raise errors[0] from None
            raise


def _select_tables(connection: duckdb.DuckDBPyConnection, query: str, tables: list[str]) -> set[str]:
    """Returns those of `tables` that `query` may read. A name matches regardless of case unless it matches exactly."""
    names: set[str] = set()

    def visit_node(node: dict[str, Any]) -> dict[str, Any]:
        if node.get("type") == "BASE_TABLE":
            names.add(node["table_name"])
        elif node.get("type") == "SHOW_REF" and not node["query"]:
            names.update(tables)
        return node

    [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [query]).fetchall()
    tree = json.loads(text, object_hook=visit_node)
    if tree["error"] and tree["error_type"] == "parser":
        raise duckdb.ParserException(tree["error_message"])
    if tree["error"] or len(tree["statements"]) != 1:
        raise duckdb.ParserException("The query is not one SELECT statement")
    return {
        table
        for name in names
        for table in tables
        if table == name or (table.lower() == name.lower() and name not in tables)
    }
