"""The optimizers of DuckDB that may run on a user's SQL. All others are disabled, because several change results.

The lists are those of io.varve.sql.internal.query.Optimizers, which explains them.
"""

from collections.abc import Collection
from typing import Any

import duckdb

QUERY_OPTIMIZERS = frozenset(
    {
        "filter_pushdown",
        "cte_inlining",
        "cte_filter_pusher",
        "deliminator",
        "join_order",
        "build_side_probe_side",
        "in_clause",
        "unused_columns",
        "column_lifetime",
        "top_n",
    }
)
# DuckDB 1.5 cannot serialize the plan of a common table expression from which it has removed columns.
QUERY_PLAN_OPTIMIZERS = QUERY_OPTIMIZERS - {"in_clause", "build_side_probe_side", "column_lifetime", "unused_columns"}
CONSTANT_FOLDING_OPTIMIZERS = frozenset({"expression_rewriter"})

_MAX_COMPARED_VALUE_COUNT = 100
_all_names: list[str] = []


def select_predicate_optimizers(nodes: list[dict[str, Any]]) -> Collection[str]:
    """Returns the optimizers with which the predicate with the syntax tree `nodes` selects rows."""
    lists = (node["children"][1:] for node in nodes if node.get("type") in ("COMPARE_IN", "COMPARE_NOT_IN"))
    return ("in_clause",) if any(len(values) > _MAX_COMPARED_VALUE_COUNT for values in lists) else ()


def enable_optimizers(connection: duckdb.DuckDBPyConnection, names: Collection[str]) -> None:
    """Disables all optimizers but `names`."""
    if not _all_names:
        _all_names[:] = [name for (name,) in connection.execute("FROM duckdb_optimizers()").fetchall()]
    connection.execute(f"SET disabled_optimizers = '{','.join(name for name in _all_names if name not in names)}'")
