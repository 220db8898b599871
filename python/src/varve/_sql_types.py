"""Gives DuckDB each column with its SQL type, and returns results with the Arrow types of docs/column-types.md."""

import re
from collections.abc import Callable

import duckdb
import pyarrow as pa
from duckdb.sqltypes import DuckDBPyType

from varve._duckdb import quote_name
from varve._types import map_leaf_types

# DuckDB reads no decimal of 256 bits, and cuts off the nanoseconds of a time with a zone. A cast fails instead.
_INPUT_TYPES = {pa.decimal256(39, 0): pa.string(), pa.timestamp("ns", "UTC"): pa.timestamp("us", "UTC")}
# The SQL types that DuckDB cannot tell from their Arrow type.
_ENCODED_TYPE = re.compile(r"\b(ENUM|JSON|U?HUGEINT|BIT|BIGNUM|TIME WITH TIME ZONE|UNION)\b")
# The first alternatives pass over quoted text.
_ZONED_NANOSECONDS = re.compile(r"""("[^"]*"|'[^']*')|\bTIMESTAMPTZ_NS(?=$|[,)\[])""")
# DuckDB's Arrow export would return a dictionary, drop the zone, return its internal bytes, or wrap around.
_RESULT_TYPES = {
    **dict.fromkeys(("enum", "time with time zone", "bit", "bignum"), "VARCHAR"),
    "uhugeint": "DECIMAL(38,0)",
}
_UNION_TAG = "varve_tag"


def get_input_type(source: pa.DataType) -> pa.DataType:
    return map_leaf_types(source, lambda leaf: _INPUT_TYPES.get(leaf, leaf))


def get_type_name(column: pa.Field) -> str:
    return str((column.metadata or {}).get(b"varve.type", b"").decode())


def format_decoder(connection: duckdb.DuckDBPyConnection, value: str, column: pa.Field) -> str:
    """Returns the expression that gives `value`, which has the input type of `column`, the column's SQL type."""
    type_name = get_type_name(column)
    if not _ENCODED_TYPE.search(type_name):
        return value
    types = [connection.sqltype(_ZONED_NANOSECONDS.sub(lambda match: match[1] or "TIMESTAMPTZ", type_name))]
    # A struct becomes a union only once its fields have the types of the members.
    while "union" in list_type_ids(types[0]):
        types.insert(0, connection.sqltype(_replace_outer_unions(types[0])))
    for sql_type in types:
        value = f"CAST({value} AS {sql_type})"
    return value


def format_encoder(value: str, sql_type: DuckDBPyType) -> str:
    """Returns the expression whose Arrow export is that of a stored `value` of `sql_type`."""
    if not list_type_ids(sql_type) & {"union", *_RESULT_TYPES}:
        return value
    return f"CAST({_format_uncastable_parts(value, sql_type)} AS {_get_result_type(sql_type)})"


def list_type_ids(sql_type: DuckDBPyType) -> set[str]:
    """Returns the ids of `sql_type` and of all types within it."""
    return {sql_type.id}.union(*map(list_type_ids, _get_children(sql_type).values()))


def _get_children(sql_type: DuckDBPyType) -> dict[str, DuckDBPyType]:
    if sql_type.id not in ("list", "array", "struct", "map", "union"):
        return {}
    children = sql_type.children[1:] if sql_type.id == "union" else sql_type.children
    # The fields of a struct may have no names.
    return {
        name or f"v{position}": child
        for position, (name, child) in enumerate(children, 1)
        if isinstance(child, DuckDBPyType)
    }


def _map_children(sql_type: DuckDBPyType, mapper: Callable[[DuckDBPyType], str]) -> str:
    """Returns the name of `sql_type` with the child types from `mapper`. A union becomes the struct that stores it."""
    children = {name: mapper(child) for name, child in _get_children(sql_type).items()}
    fields = [f"{quote_name(name)} {child}" for name, child in children.items()]
    match sql_type.id:
        case "list":
            return f"{children['child']}[]"
        case "array":
            return f"{children['child']}[{dict(sql_type.children)['size']}]"
        case "map":
            return f"MAP({children['key']}, {children['value']})"
        case "struct":
            return f"STRUCT({', '.join(fields)})"
        case "union":
            return f"STRUCT({_UNION_TAG} UTINYINT, {', '.join(fields)})"
    return str(sql_type)


def _replace_outer_unions(sql_type: DuckDBPyType) -> str:
    return _map_children(sql_type, str if sql_type.id == "union" else _replace_outer_unions)


def _get_result_type(sql_type: DuckDBPyType) -> str:
    return _RESULT_TYPES.get(sql_type.id) or _map_children(sql_type, _get_result_type)


def _format_uncastable_parts(value: str, sql_type: DuckDBPyType) -> str:
    """DuckDB has no cast of a union to a struct, and DuckDB 1 prints the offset +01:00:30 as +01:30."""
    if not list_type_ids(sql_type) & {"union", "time with time zone"}:
        return value
    if sql_type.id == "time with time zone":
        text = f"({value})::VARCHAR"
        return rf"CASE WHEN {text}::TIMETZ = {value} THEN {text} ELSE regexp_replace({text}, ':\d\d$', ':00\0') END"
    children = _get_children(sql_type)
    if sql_type.id in ("list", "array"):
        return f"list_transform({value}, lambda element: {_format_uncastable_parts('element', children['child'])})"
    if sql_type.id == "map":
        entry = ", ".join(_format_uncastable_parts(f"entry.{name}", child) for name, child in children.items())
        return f"map_from_entries(list_transform(map_entries({value}), lambda entry: row({entry})))"
    fields = [f"{_UNION_TAG} := enum_code(union_tag({value}))"] if sql_type.id == "union" else []
    for position, (name, child) in enumerate(children.items(), 1):
        field = f"({value}).{quote_name(name)}" if sql_type.id == "union" else f"struct_extract_at({value}, {position})"
        fields.append(f"{quote_name(name)} := {_format_uncastable_parts(field, child)}")
    return f"CASE WHEN {value} IS NOT NULL THEN struct_pack({', '.join(fields)}) END"
