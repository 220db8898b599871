"""Starts DuckDB, and has it parse SQL."""

import contextlib
import itertools
import json
import re
import tempfile
import threading
from concurrent.futures import Future
from typing import Any

import duckdb

from varve._optimizers import QUERY_OPTIMIZERS, enable_optimizers
from varve._threads import start_thread

IS_DUCKDB_1 = duckdb.__version__.startswith("1.")
_TRY = re.compile(rb"try\b(?!\$)", re.IGNORECASE)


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
            "SET enable_external_access = false"
        )
        enable_optimizers(self.connection, QUERY_OPTIMIZERS)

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


def isolate_try_operators(sql: str, nodes: list[dict[str, Any]]) -> str:
    """Puts each TRY of `sql`, whose syntax tree has `nodes`, into a lambda, which evaluates it on all of its input.

    DuckDB 1.5 returns the values of other rows if a TRY runs on only some, as in a CASE or after an AND.
    """
    if not IS_DUCKDB_1 or not any(node.get("type") == "OPERATOR_TRY" for node in nodes):
        return sql
    text = sql.encode()
    insertions = []
    try_starts: list[int | None] = []
    for previous, start in itertools.pairwise([len(text), *(start for start, _ in duckdb.tokenize(sql))]):
        if text.startswith(b"(", start):
            try_starts.append(previous if _TRY.match(text, previous) else None)
        elif text.startswith(b")", start) and (try_start := try_starts.pop()) is not None:
            insertions += [(try_start, b"list_extract(list_transform([0], lambda varve_try: "), (start + 1, b"), 1)")]
    for position, inserted in sorted(insertions, reverse=True):
        text = text[:position] + inserted + text[position:]
    return text.decode()
