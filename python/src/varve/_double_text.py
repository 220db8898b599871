"""Keeps DuckDB 1 from printing a stored double with wrong digits (journal/bugs/bug-double-cast-to-wrong-text.md)."""

import json
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from varve._duckdb import IS_DUCKDB_1
from varve._types import iterate_leaves

_MISPRINTED_DOUBLES = pa.array([sign * 2.0**exponent for exponent in (81, 91, 807) for sign in (1, -1)])
_DOUBLE_TYPE = '"id":"DOUBLE"'


def may_misprint_doubles(plan: str) -> bool:
    """Returns whether the statement with DuckDB's `plan` may convert a double to text."""
    conversions = []

    def add_conversion(node: dict[str, Any]) -> dict[str, Any]:
        is_conversion = node.get("type") == "OPERATOR_CAST" or node.get("name") in ("format", "printf")
        if is_conversion and "VARCHAR" in json.dumps(node["return_type"]):
            conversions.extend(node["children"] if "children" in node else [node["child"]])
        return node

    if not IS_DUCKDB_1 or ('"plans"' in plan and _DOUBLE_TYPE not in plan):
        return False
    if "plans" not in json.loads(plan, object_hook=add_conversion):
        return True
    return any(_DOUBLE_TYPE in json.dumps(source.get("return_type"), separators=(",", ":")) for source in conversions)


def check_printable_doubles(batch: pa.RecordBatch) -> None:
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        for leaf in iterate_leaves(column):
            if leaf.type == pa.float64() and pc.any(pc.is_in(leaf, _MISPRINTED_DOUBLES)).as_py():
                raise ValueError(
                    f"Column '{name}' has 2^81, 2^91 or 2^807, which DuckDB 1 converts to wrong text; "
                    "select the number itself, or use 'varve sql'"
                )
