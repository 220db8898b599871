"""Starts DuckDB, and has it plan a query so that a node can tell which rows the query needs."""

import contextlib
import itertools
import json
import re
import tempfile
import threading
import uuid
from collections.abc import Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import duckdb
import pyarrow as pa

from varve._runner import complete_coroutine
from varve._scan import TableReader
from varve._threads import start_thread
from varve._types import map_leaf_types

# These two are those of io.varve.table.DuckDbPlan, which explains them.
_STUB_LIMIT = 1 << 61
_PLAN_DISABLED_OPTIMIZERS = (
    "statistics_propagation,in_clause,late_materialization,join_filter_pushdown,build_side_probe_side,column_lifetime"
    # DuckDB 1.5 cannot serialize the plan of a common table expression from which it has removed columns.
    ",unused_columns"
)

_DISABLED_OPTIMIZERS = "join_filter_pushdown"
# DuckDB reads no decimal of 256 bits, and cuts off the nanoseconds of a time with a zone. A cast fails instead.
_INPUT_TYPES = {pa.decimal256(39, 0): pa.decimal128(38, 0), pa.timestamp("ns", "UTC"): pa.timestamp("us", "UTC")}
# DuckDB 1.5 rewrites `TRY_CAST(i AS TINYINT) <> 100` to `i <> 100`, which is true where the cast gives null
# (journal/bugs/bug-try-cast-selected-extra-rows.md).
_TRY_CAST_OPTIMIZER = "expression_rewriter"
_TRY_CAST = re.compile(rb"try_cast\b(?!\$)", re.IGNORECASE)
_PARAMETER = re.compile(rb"\?\d*|\$\w+")


class DuckDb:
    """DuckDB for one query, without access to files, the network or this process's variables."""

    _lock = threading.Lock()
    _has_opened = False
    _next: "Future[DuckDb] | None" = None

    def __init__(self) -> None:
        self._directory = tempfile.TemporaryDirectory(prefix="varve-sql-")
        self.connection = duckdb.connect(
            config={"autoinstall_known_extensions": False, "temp_directory": self._directory.name}
        )
        self.connection.execute(
            "SET Calendar = 'gregorian'; SET TimeZone = 'UTC'; SET python_enable_replacements = false;"
            f"SET disabled_optimizers = '{_DISABLED_OPTIMIZERS}'; SET enable_external_access = false"
        )

    @classmethod
    def open(cls) -> "DuckDb":
        """From its second query on, a process starts DuckDB for the next, which takes longer than a small query."""
        with cls._lock:
            prepared = cls._next
            if cls._has_opened:
                cls._next = start_thread(cls)
            cls._has_opened = True
        return cls() if prepared is None or prepared.exception() else prepared.result()

    def close(self) -> None:
        self.connection.close()
        self._directory.cleanup()


def get_input_type(source: pa.DataType) -> pa.DataType:
    return map_leaf_types(source, lambda leaf: _INPUT_TYPES.get(leaf, leaf))


def normalize_type(sql_type: str) -> str:
    """Returns the canonical name of an SQL type, such as BIGINT for int8."""
    with contextlib.closing(DuckDb()) as database:
        try:
            return str(database.connection.sqltype(sql_type))
        except duckdb.Error as error:
            raise ValueError(
                f"'{sql_type}' is not an SQL type such as BIGINT, DECIMAL(12,2), VARCHAR or DATE"
            ) from error


def quote_name(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def parse_query(connection: duckdb.DuckDBPyConnection, query: str) -> list[dict[str, Any]]:
    """Returns all nodes of the syntax tree of `query`, which must be one SELECT statement."""
    nodes = []

    def add_node(node: dict[str, Any]) -> dict[str, Any]:
        nodes.append(node)
        return node

    [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [query]).fetchall()
    tree = json.loads(text, object_hook=add_node)
    if tree["error"] and tree["error_type"] == "parser":
        raise duckdb.ParserException(tree["error_message"])
    if tree["error"] or len(tree["statements"]) != 1:
        raise duckdb.ParserException("The query is not one SELECT statement")
    return nodes


def disable_try_cast_rewrite(connection: duckdb.DuckDBPyConnection, nodes: list[dict[str, Any]]) -> None:
    """Keeps each cast of the query with `nodes`, if a failed one can give null. Call it after `plan_scans`."""
    if any(node.get("try_cast") or node.get("type") == "OPERATOR_TRY" for node in nodes):
        connection.execute(f"SET disabled_optimizers = '{_DISABLED_OPTIMIZERS},{_TRY_CAST_OPTIMIZER}'")


def plan_scans(
    connection: duckdb.DuckDBPyConnection,
    query: str,
    parameters: Sequence[object] | Mapping[str, object],
    readers: Mapping[str, TableReader],
) -> None:
    """Makes each of `readers` skip rows that `query` does not need. Each has a view with its name.

    It begins the transaction in which the caller must run the query, so that both see the same `now()`.
    """
    stub_names = {name: f"stub-{uuid.uuid4()}" for name in readers}
    setup = [f"BEGIN; SET disabled_optimizers = '{_PLAN_DISABLED_OPTIMIZERS}'"]
    cleanup = [f"SET disabled_optimizers = '{_DISABLED_OPTIMIZERS}'"]
    for name, stub_name in stub_names.items():
        view, stub = quote_name(name), quote_name(stub_name)
        setup.append(f"CREATE TEMP TABLE {stub} AS SELECT true AS {stub}, * FROM {view} LIMIT 0")
        setup.append(f"CREATE TEMP VIEW {view} AS SELECT * EXCLUDE ({stub}) FROM {stub} LIMIT {_STUB_LIMIT}")
        cleanup.append(f"DROP VIEW temp.main.{view}; DROP TABLE temp.main.{stub}")
    connection.execute(";".join(setup))
    if parameters:
        query, variables = _bind_variables(connection, query, parameters)
        cleanup.extend(f"RESET VARIABLE {variable}" for variable in variables)
    query = _wrap_try_casts(query)
    [(plan,)] = connection.execute("SELECT json_serialize_plan(?, optimize := true)", [query]).fetchall()
    connection.execute(";".join(cleanup))
    for reader in readers.values():
        complete_coroutine(reader.apply_plan(plan, stub_names))


def _wrap_try_casts(query: str) -> str:
    """Puts each TRY_CAST into a TRY, which hides it from the rewrite. A plan needs the rewriter to fold constants."""
    text = query.encode()
    starts = [start for start, _ in duckdb.tokenize(query)]
    insertions = []
    cast_starts: list[int | None] = []
    for previous, start in itertools.pairwise([len(text), *starts]):
        if text.startswith(b"(", start):
            cast_starts.append(previous if _TRY_CAST.match(text, previous) else None)
        elif text.startswith(b")", start) and (cast_start := cast_starts.pop()) is not None:
            insertions += [(cast_start, b"TRY("), (start, b")")]
    for position, inserted in sorted(insertions, reverse=True):
        text = text[:position] + inserted + text[position:]
    return text.decode()


def _bind_variables(
    connection: duckdb.DuckDBPyConnection, query: str, parameters: Sequence[object] | Mapping[str, object]
) -> tuple[str, list[str]]:
    """Returns `query` with variables in place of its parameters, which a plan would not show, and their names."""
    if not isinstance(parameters, Mapping):
        parameters = {str(number): value for number, value in enumerate(parameters, 1)}
    variables = {name.lower(): f"parameter_{uuid.uuid4().hex}" for name in parameters}
    for name, value in parameters.items():
        connection.execute(f"SET VARIABLE {variables[name.lower()]} = ?", [value])
    text = query.encode()
    tokens = [token for start, _ in duckdb.tokenize(query) if (token := _PARAMETER.match(text, start))]

    def replace_tokens(replacements: list[str]) -> str:
        result = text
        for token, replacement in reversed(list(zip(tokens, replacements, strict=True))):
            result = result[: token.start()] + f" {replacement} ".encode() + result[token.end() :]
        return result.decode()

    def list_identifiers(sql: str) -> list[str]:
        return [node["identifier"].lower() for node in parse_query(connection, sql) if node.get("class") == "PARAMETER"]

    # DuckDB does not always number the tokens "?" from left to right, so its two trees tell which is which.
    numbers = [str(number) for number in range(1, len(tokens) + 1)]
    try:
        numbered_identifiers = list_identifiers(replace_tokens([f"${number}" for number in numbers]))
        identifiers = dict(zip(numbered_identifiers, list_identifiers(query), strict=True))
        query = replace_tokens([f"(getvariable('{variables[identifiers[number]]}'))" for number in numbers])
    except (duckdb.ParserException, KeyError, ValueError):
        # A parameter that stays is no constant, and so skips nothing.
        pass
    return query, list(variables.values())
