"""Keeps DuckDB 1 from printing a stored double with wrong digits (journal/bugs/bug-double-cast-to-wrong-text.md)."""

import pyarrow as pa
import pyarrow.compute as pc

from varve._duckdb import IS_DUCKDB_1
from varve._plan_nodes import contains_type, list_operands, list_plan_nodes
from varve._types import iterate_leaves

_MISPRINTED_DOUBLES = pa.array([sign * 2.0**exponent for exponent in (81, 91, 807) for sign in (1, -1)])


def may_misprint_doubles(plan: str) -> bool:
    return may_misprint_type(plan, "DOUBLE")


def may_misprint_type(plan: str, type_id: str) -> bool:
    """Returns whether the statement with DuckDB 1's `plan` may convert a value with `type_id` to text."""
    if not IS_DUCKDB_1 or '"plans"' not in plan:
        return IS_DUCKDB_1
    return f'"{type_id}"' in plan and any(
        (node.get("type") == "OPERATOR_CAST" or node.get("name") in ("format", "printf"))
        and contains_type(node, "VARCHAR")
        and any(contains_type(operand, type_id) for operand in list_operands(node))
        for node in list_plan_nodes(plan)
    )


def check_printable_doubles(batch: pa.RecordBatch) -> None:
    for name, column in zip(batch.schema.names, batch.columns, strict=True):
        for leaf in iterate_leaves(column):
            if leaf.type == pa.float64() and pc.any(pc.is_in(leaf, _MISPRINTED_DOUBLES)).as_py():
                raise ValueError(
                    f"Column '{name}' has 2^81, 2^91 or 2^807, which DuckDB 1 converts to wrong text; "
                    "select the number itself, or use 'varve sql'"
                )
