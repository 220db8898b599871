"""Has DuckDB plan a query, so that a node can tell which rows the query needs.

The constants of a plan are folded, and its other expressions are as they were written.
io.varve.sql.internal.query.PlanSerializer does the same, and explains why.
"""

import json
import math
import re
import uuid
from collections.abc import Collection, Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any, NamedTuple

import duckdb

from varve._duckdb import parse_query, quote_name
from varve._optimizers import CONSTANT_FOLDING_OPTIMIZERS, enable_optimizers
from varve._plan_nodes import Node, list_operands

# That of io.varve.table.DuckDbPlan, which explains it.
_STUB_LIMIT = 1 << 61
_PARAMETER = re.compile(rb"\?\d*|\$\w+")
_PLAIN_TYPE = re.compile(
    r"U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|FLOAT|DOUBLE|VARCHAR|UUID|INTERVAL|DATE"
    r"|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?"
)


class Plan(NamedTuple):
    """The arguments of `TableReader.apply_plan`."""

    text: str
    stub_names: dict[str, str]


def plan_query(
    connection: duckdb.DuckDBPyConnection,
    query: str,
    parameters: Sequence[object] | Mapping[str, object],
    tables: Iterable[str],
    optimizers: Collection[str],
) -> Plan:
    """Plans `query` with `optimizers`, after which the caller must enable its own. Each of `tables` has a view.

    It begins the transaction in which the caller must run the query, so that both see the same `now()`.
    """
    stub_names = {name: f"stub-{uuid.uuid4()}" for name in tables}
    setup, cleanup = ["BEGIN"], []
    for name, stub_name in stub_names.items():
        view, stub = quote_name(name), quote_name(stub_name)
        setup.append(f"CREATE TEMP TABLE {stub} AS SELECT true AS {stub}, * FROM {view} LIMIT 0")
        setup.append(f"CREATE TEMP VIEW {view} AS SELECT * EXCLUDE ({stub}) FROM {stub} LIMIT {_STUB_LIMIT}")
        cleanup.append(f"DROP VIEW temp.main.{view}; DROP TABLE temp.main.{stub}")
    connection.execute(";".join(setup))
    if parameters:
        query, variables = _bind_variables(connection, query, parameters)
        cleanup.extend(f"RESET VARIABLE {variable}" for variable in variables)
    try:
        plan = _serialize_plan(connection, query, optimizers)
        _fold_constants(connection, plan)
        text = json.dumps(plan, ensure_ascii=False, separators=(",", ":"))
    except (json.JSONDecodeError, RecursionError):
        # DuckDB may write a constant NaN as no parser accepts it. An empty plan skips nothing.
        text = "{}"
    connection.execute(";".join(cleanup))
    return Plan(text, stub_names)


def _serialize_plan(connection: duckdb.DuckDBPyConnection, query: str, optimizers: Collection[str]) -> Node:
    enable_optimizers(connection, optimizers)
    [(text,)] = connection.execute(f"SELECT json_serialize_plan(?, optimize := {bool(optimizers)})", [query]).fetchall()
    return dict(json.loads(text))


def _fold_constants(connection: duckdb.DuckDBPyConnection, plan: Node) -> None:
    expressions_by_sql: dict[str, list[Node]] = {}
    pending: list[Any] = [plan]
    while pending:
        node = pending.pop()
        if isinstance(node, list):
            pending += node
        elif isinstance(node, dict) and node.get("type") != "VALUE_CONSTANT":
            if sql := _format_expression(node):
                expressions_by_sql.setdefault(sql, []).append(node)
            else:
                pending += node.values()
    if not expressions_by_sql:
        return
    folded = _serialize_plan(connection, f"SELECT {', '.join(expressions_by_sql)}", CONSTANT_FOLDING_OPTIMIZERS)
    constants = () if folded["error"] else folded["plans"][0].get("expressions", ())
    for expressions, constant in zip(expressions_by_sql.values(), constants, strict=False):
        for expression in expressions:
            # An expression that is volatile or fails is not folded, and so skips nothing.
            if constant["type"] == "VALUE_CONSTANT" and constant["value"]["type"] == expression["return_type"]:
                expression.clear()
                expression.update(constant)


def _format_expression(node: Node) -> str | None:
    """Returns None unless `node` consists of constants, casts and functions, all with types that have bounds."""
    if node.get("type") == "VALUE_CONSTANT":
        return _format_value(node["value"])
    is_cast = node.get("type") == "OPERATOR_CAST"
    # A function with serialized state depends on more than its arguments.
    is_function = node.get("type") == "BOUND_FUNCTION" and not node.get("has_serialize")
    if not (is_cast or is_function) or (type_name := _format_type(node["return_type"])) is None:
        return None
    arguments = list(map(_format_expression, list_operands(node)))
    if not all(arguments):
        return None
    argument_list = ", ".join(map(str, arguments))
    if is_cast:
        return f"CAST({argument_list} AS {type_name})"
    # DuckDB 2.0 gives the name as a path.
    return f"{quote_name(node['qname']['path'][-1] if 'qname' in node else node['name'])}({argument_list})"


def _format_value(constant: Node) -> str | None:
    if constant["is_null"]:
        return "NULL" if constant["type"]["id"] == "NULL" else None
    match type_name := _format_type(constant["type"]), constant["value"]:
        case "VARCHAR", str(text) if "\0" not in text:
            return "'" + text.replace("'", "''") + "'::VARCHAR"
        case "INTERVAL", {"months": months, "days": days, "micros": microseconds}:
            return f"'{months} months {days} days {microseconds} microseconds'::INTERVAL"
        case "DOUBLE", float(number) if math.isfinite(number):
            return f"'{number!r}'::DOUBLE"
        case "DATE", int(days):
            return f"(DATE '1970-01-01' + '{days}'::INTEGER)"
        case "TIMESTAMP", int(microseconds):
            return f"make_timestamp('{microseconds}'::BIGINT)"
        case "TIMESTAMP WITH TIME ZONE", int(microseconds):
            return f"make_timestamptz('{microseconds}'::BIGINT)"
        case str(), int(number) if "INT" in str(type_name):
            return f"'{number}'::{type_name}"
        case str(), int(number) if constant["type"]["id"] == "DECIMAL":
            decimal = Decimal(f"{number}e-{constant['type']['type_info']['scale']}")
            return f"'{decimal:f}'::{type_name}"
    return None


def _format_type(sql_type: Node) -> str | None:
    name, info = sql_type["id"], sql_type.get("type_info")
    if name == "DECIMAL" and info:
        return f"DECIMAL({info['width']},{info['scale']})"
    # A collation or an alias is in the type's info.
    return str(name) if _PLAIN_TYPE.fullmatch(name) and not info else None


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
