"""Keeps the ASOF joins of DuckDB 1 from matching a null time (journal/bugs/bug-asof-join-matched-null-time.md)."""

import copy

import duckdb

from varve._plan_nodes import Node
from varve._syntax_tree import combine_terms, create_comparison, format_tree, iterate_nodes, list_terms, parse_tree

_INEQUALITY_PREFIXES = ("COMPARE_LESSTHAN", "COMPARE_GREATERTHAN")
_NULL_KEYS_QUERY = "SELECT CASE WHEN x IS NULL THEN 1 ELSE 0 END, CASE WHEN x IS NULL THEN 2 ELSE 0 END"


def exclude_null_times(connection: duckdb.DuckDBPyConnection, query: str) -> str:
    """Returns `query` with an equality that is false for a null time. Where it cannot add one, it sets a loop join."""
    original = parse_tree(connection, query)
    tree = copy.deepcopy(original)
    joins = [node for node in iterate_nodes(tree) if node.get("ref_type") == "ASOF" and _has_several_conditions(node)]
    for join in joins:
        if join["condition"]:
            terms = list_terms(join["condition"], "AND")
            inequalities = [term for term in terms if term["type"].startswith(_INEQUALITY_PREFIXES)]
            join["condition"] = combine_terms(
                [*terms, *(_create_key(connection, term) for term in inequalities)], "AND"
            )
    rewritten = None if tree == original else format_tree(connection, tree, original)
    for join in joins:
        if rewritten is None or not join["condition"]:
            if join["join_type"] not in ("INNER", "LEFT", "SEMI", "ANTI"):
                raise ValueError(
                    f"DuckDB 1 would match null times in this ASOF {join['join_type']} JOIN; "
                    "use ON in place of USING, an ASOF LEFT JOIN, or 'varve sql'"
                )
            connection.execute(f"SET asof_loop_join_threshold = {2**63 - 1}")
    return rewritten or query


def _has_several_conditions(join: Node) -> bool:
    """A join by its time alone is correct."""
    return len(list_terms(join["condition"], "AND") if join["condition"] else join["using_columns"]) > 1


def _create_key(connection: duckdb.DuckDBPyConnection, inequality: Node) -> Node:
    keys = parse_tree(connection, _NULL_KEYS_QUERY)["statements"][0]["node"]["select_list"]
    for key, side in zip(keys, ("left", "right"), strict=True):
        key["case_checks"][0]["when_expr"]["children"] = [inequality[side]]
    return create_comparison("COMPARE_EQUAL", *keys)
