"""Runs a query in this process, with DuckDB."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset
from duckdb.sqltypes import DuckDBPyType

from varve._duckdb import STUB_LIMIT, DuckDb, get_input_type, parse_query, plan_scans
from varve._parameters import check_parameter, convert_parameter
from varve._runner import complete_coroutine
from varve._scan import TableReader
from varve._types import cast_columns

# DuckDB scans the first column if it needs none. No real column has such a long name.
_PLACEHOLDER = pa.field("_" * 256, pa.bool_())
# DuckDB's Arrow export drops the zone, returns its internal bytes, or wraps around.
_LOSSY_RESULT_TYPES = frozenset({"time with time zone", "bit", "bignum", "uhugeint"})
# The export overflows from this hour on. The text of a value shows the hours of its intervals at any depth.
_INTERVAL_OVERFLOW_CHECK = (
    r"list_max(regexp_extract_all(#{position}::VARCHAR, '(\d+):\d\d:\d\d', 1)::DOUBLE[]) >= 2562047"
)


class _Scanner(NamedTuple):
    reader: pa.RecordBatchReader

    def to_reader(self) -> pa.RecordBatchReader:
        return self.reader


class _TableDataset(pyarrow.dataset.Dataset):  # type: ignore[misc]
    """DuckDB tells only a dataset which columns it needs. It calls no other method than these."""

    def __init__(self, reader: TableReader, errors: list[Exception]) -> None:
        self._reader = reader
        self._errors = errors
        fields = complete_coroutine(reader.get_schema())
        self._schema = pa.schema([_PLACEHOLDER, *(field.with_type(get_input_type(field.type)) for field in fields)])

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: list[str] | None = None, filter: object = None) -> _Scanner:
        # Only the optional filter of an ORDER BY with a LIMIT passes the view's LIMIT, and the sort repeats it.
        schema = pa.schema(map(self._schema.field, columns or self._schema.names))
        return _Scanner(pa.RecordBatchReader.from_batches(schema, self._scan_batches(schema.names)))

    def _scan_batches(self, columns: list[str]) -> Iterator[pa.RecordBatch]:
        try:
            for batch in self._reader.open_blocking_reader([name for name in columns if name != _PLACEHOLDER.name]):
                batch = cast_columns(batch, get_input_type)
                yield batch.append_column(_PLACEHOLDER, pa.nulls(len(batch), _PLACEHOLDER.type)).select(columns)
        except Exception as error:
            # DuckDB keeps only its text.
            self._errors.append(error)
            raise


class Query:
    """One execution, which another thread can interrupt."""

    def __init__(
        self, text: str, parameters: Sequence[object] | Mapping[str, object], tables: Mapping[str, TableReader]
    ) -> None:
        self._text = text
        self._parameters = (
            {name: convert_parameter(value) for name, value in parameters.items()}
            if isinstance(parameters, Mapping)
            else list(map(convert_parameter, parameters))
        )
        self._tables = tables
        self._connection: duckdb.DuckDBPyConnection | None = None

    def fetch_result(self) -> pa.Table:
        with contextlib.closing(DuckDb.open()) as database:
            self._connection = database.connection
            return self._execute_query(database.connection)

    def interrupt(self) -> None:
        if self._connection is not None:
            with contextlib.suppress(duckdb.ConnectionException):
                self._connection.interrupt()

    def _execute_query(self, connection: duckdb.DuckDBPyConnection) -> pa.Table:
        errors: list[Exception] = []
        for value in self._parameters.values() if isinstance(self._parameters, dict) else self._parameters:
            check_parameter(connection, value)
        nodes = parse_query(connection, self._text)
        readers = {name: self._tables[name] for name in _select_tables(nodes, list(self._tables))}
        for name, reader in readers.items():
            # Arrow compares NaN differently, so the LIMIT keeps the query's predicates out of the scan.
            dataset = connection.from_arrow(_TableDataset(reader, errors)).limit(STUB_LIMIT)
            dataset.select(f"* EXCLUDE ({_PLACEHOLDER.name})").create_view(name, replace=False)
        if readers:
            plan_scans(connection, self._text, self._parameters, readers)
        try:
            return self._fetch_exact_result(connection)
        except (duckdb.Error, OSError):
            if errors:
                raise errors[0] from None
            raise

    def _fetch_exact_result(self, connection: duckdb.DuckDBPyConnection) -> pa.Table:
        description = connection.execute(self._text, self._parameters).description
        overflow_checks = []
        for position, (name, result_type, *_) in enumerate(description, 1):
            type_names = _list_scalar_types(result_type)
            if type_names & _LOSSY_RESULT_TYPES:
                raise TypeError(f"Column '{name}' of type {result_type} has no exact Arrow form; cast it to VARCHAR")
            if "interval" in type_names:
                overflow_checks.append((name, _INTERVAL_OVERFLOW_CHECK.format(position=position)))
        if not overflow_checks:
            return connection.to_arrow_table()
        # Only DuckDB sees the values before their export, so the query starts again with the checks as further columns.
        relation = connection.sql(self._text, params=self._parameters)
        result = relation.select(", ".join(["*", *(check for _, check in overflow_checks)])).to_arrow_table()
        for (name, _), has_overflow in zip(overflow_checks, result.columns[len(description) :], strict=True):
            if pc.any(has_overflow).as_py():
                raise ValueError(f"Column '{name}' has an interval with over 292 years of hours; cast it to VARCHAR")
        return result.select(range(len(description))).rename_columns([name for name, *_ in description])


def _list_scalar_types(result_type: DuckDBPyType) -> set[str]:
    if result_type.id not in ("list", "array", "struct", "map", "union"):
        return {result_type.id}
    children = (child for _, child in result_type.children if isinstance(child, DuckDBPyType))
    return {name for child in children for name in _list_scalar_types(child)}


def _select_tables(nodes: list[dict[str, Any]], tables: list[str]) -> set[str]:
    """Returns those of `tables` that a query may read. A name matches regardless of case unless it matches exactly."""
    names = {node["table_name"] for node in nodes if node.get("type") == "BASE_TABLE"}
    if any(node.get("type") == "SHOW_REF" and not node["query"] for node in nodes):
        names.update(tables)
    return {
        table
        for name in names
        for table in tables
        if table == name or (table.lower() == name.lower() and name not in tables)
    }
