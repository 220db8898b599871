"""Runs a query in this process, with DuckDB."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset

from varve._asof_joins import exclude_null_times
from varve._double_text import check_printable_doubles, may_misprint_doubles, may_misprint_type
from varve._duckdb import IS_DUCKDB_1, DuckDb, isolate_try_operators, parse_query, quote_name
from varve._iterators import ResultIterator
from varve._join_conditions import extract_equalities
from varve._optimizers import QUERY_OPTIMIZERS, QUERY_PLAN_OPTIMIZERS, enable_optimizers
from varve._packed import add_codes, get_compact_type, is_text_type
from varve._parameters import check_parameter, convert_parameter
from varve._plan import plan_query
from varve._runner import complete_coroutine
from varve._scan import TableReader
from varve._sql_types import format_decoder, format_encoder, get_input_type, list_type_ids
from varve._time_text import ZONED_TIME_TYPE, check_printable_times
from varve._types import cast_columns

# DuckDB scans the first column if it needs none. No real column has such a long name.
_PLACEHOLDER = pa.field("_" * 256, pa.bool_())
# DuckDB's Arrow export overflows from this hour on. The text of a value shows the hours of its intervals at any depth.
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
        self.prints_doubles = False
        self.prints_times = False
        fields = complete_coroutine(reader.get_schema())
        self._schema = pa.schema([_PLACEHOLDER, *(field.with_type(_get_scan_type(field.type)) for field in fields)])

    @property
    def schema(self) -> pa.Schema:
        return self._schema

    def scanner(self, columns: list[str] | None = None, filter: object = None) -> _Scanner:
        if filter is not None:
            raise RuntimeError(f"DuckDB expects the scan to apply the filter {filter}, which its view should prevent")
        schema = pa.schema(map(self._schema.field, columns or self._schema.names))
        return _Scanner(pa.RecordBatchReader.from_batches(schema, self._scan_batches(schema)))

    def _scan_batches(self, schema: pa.Schema) -> Iterator[pa.RecordBatch]:
        names = [name for name in schema.names if name != _PLACEHOLDER.name]
        try:
            for batch in ResultIterator(self._reader.scan_columns(names, is_compact=True)):
                if self.prints_doubles:
                    check_printable_doubles(batch)
                if self.prints_times:
                    check_printable_times(batch, self._schema)
                batch = cast_columns(batch, _get_plain_scan_type)
                # Only a batch that was not packed needs this.
                for index, source_type in enumerate(batch.schema.types):
                    if is_text_type(source_type):
                        batch = batch.set_column(index, names[index], add_codes(batch[index]))
                batch = cast_columns(batch, _get_scan_type)
                yield batch.append_column(_PLACEHOLDER, pa.nulls(len(batch), _PLACEHOLDER.type)).select(schema.names)
        except Exception as error:
            # DuckDB keeps only its text.
            self._errors.append(error)
            raise


def _get_plain_scan_type(source: pa.DataType) -> pa.DataType:
    return source if pa.types.is_dictionary(source) else get_input_type(source)


def _get_scan_type(source: pa.DataType) -> pa.DataType:
    return get_compact_type(_get_plain_scan_type(source))


def _create_view(connection: duckdb.DuckDBPyConnection, name: str, dataset: _TableDataset) -> None:
    """Keeps the query's predicates out of the scan, because Arrow compares NaN differently.

    DuckDB passes on no predicate of two columns, and each column of the view also depends on the placeholder, which is
    null. A LIMIT would serve too, but would confine the query to one thread.
    """
    values = []
    for field in list(dataset.schema)[1:]:
        column = quote_name(field.name)
        value = format_decoder(connection, f"CASE WHEN {_PLACEHOLDER.name} IS NULL THEN {column} END", field)
        values.append(f"{value} AS {column}")
    connection.from_arrow(dataset).select(", ".join(values)).create_view(name, replace=False)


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
        datasets = {name: _TableDataset(reader, errors) for name, reader in readers.items()}
        for name, dataset in datasets.items():
            _create_view(connection, name, dataset)
        text = self._text
        if any(node.get("type") == "CONJUNCTION_OR" for node in nodes):
            fields = [field for dataset in datasets.values() for field in dataset.schema]
            # A query whose tree is too deep runs as it was written.
            with contextlib.suppress(RecursionError):
                text = extract_equalities(connection, text, fields)
        if IS_DUCKDB_1 and any(node.get("ref_type") == "ASOF" for node in nodes):
            text = exclude_null_times(connection, text)
        if readers:
            plan = plan_query(connection, text, self._parameters, readers, QUERY_PLAN_OPTIMIZERS)
            enable_optimizers(connection, QUERY_OPTIMIZERS)
            prints_doubles = may_misprint_doubles(plan.text)
            prints_times = may_misprint_type(plan.text, ZONED_TIME_TYPE)
            for name, reader in readers.items():
                datasets[name].prints_times = prints_times
                datasets[name].prints_doubles = prints_doubles
                complete_coroutine(reader.apply_plan(*plan))
        try:
            isolated_text = isolate_try_operators(text, nodes)
            result = self._fetch_exact_result(connection, isolated_text)
            if isolated_text == text:
                return result
            # A column without an alias is named after its expression.
            columns = connection.execute(f"DESCRIBE {self._text}", self._parameters).fetchall()
            return result.rename_columns([name for name, *_ in columns])
        except (duckdb.Error, OSError):
            if errors:
                raise errors[0] from None
            raise

    def _fetch_exact_result(self, connection: duckdb.DuckDBPyConnection, text: str) -> pa.Table:
        description = connection.execute(text, self._parameters).description
        values, overflow_checks = [], []
        for position, (name, result_type, *_) in enumerate(description, 1):
            values.append(format_encoder(f"#{position}", result_type))
            if "interval" in list_type_ids(result_type):
                overflow_checks.append((name, _INTERVAL_OVERFLOW_CHECK.format(position=position)))
        if not overflow_checks and all(value.startswith("#") for value in values):
            return connection.to_arrow_table()
        # Only DuckDB sees the values before their export, so the query starts again with the conversions and checks.
        relation = connection.sql(text, params=self._parameters)
        result = relation.select(", ".join([*values, *(check for _, check in overflow_checks)])).to_arrow_table()
        for (name, _), has_overflow in zip(overflow_checks, result.columns[len(description) :], strict=True):
            if pc.any(has_overflow).as_py():
                raise ValueError(f"Column '{name}' has an interval with over 292 years of hours; cast it to VARCHAR")
        return result.select(range(len(description))).rename_columns([name for name, *_ in description])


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
