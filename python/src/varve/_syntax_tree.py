"""Builds DuckDB's syntax trees, and converts them to SQL."""

import json
from collections.abc import Iterator

import duckdb

from varve._plan_nodes import Node


def parse_tree(connection: duckdb.DuckDBPyConnection, query: str) -> Node:
    """Returns the tree of `query` without its locations, so that equal expressions have equal nodes."""
    [(text,)] = connection.execute("SELECT json_serialize_sql(?)", [query]).fetchall()
    return dict(json.loads(text, object_hook=_remove_locations))


def format_tree(connection: duckdb.DuckDBPyConnection, tree: Node, original: Node) -> str | None:
    """Returns the SQL of `tree`, which is a modified `original`, or None if that would change a value or a name."""
    if _list_unnamed_columns(tree) != _list_unnamed_columns(original):
        return None
    try:
        [(query,)] = connection.execute("SELECT json_deserialize_sql(?)", [json.dumps(tree)]).fetchall()
    except (duckdb.ParserException, duckdb.SerializationException):
        # DuckDB reads no tree that is very deep or has an infinite constant.
        return None
    # DuckDB prints some trees as the text of other trees, such as the double 1e0 as the decimal 1.0.
    parsed = parse_tree(connection, query)
    return query if not parsed["error"] and _normalize_statement(parsed) == _normalize_statement(tree) else None


def iterate_nodes(value: object) -> Iterator[Node]:
    """Yields each node after its descendants."""
    if isinstance(value, dict | list):
        for child in value.values() if isinstance(value, dict) else value:
            yield from iterate_nodes(child)
    if isinstance(value, dict):
        yield value


def list_terms(condition: Node, operator: str) -> list[Node]:
    return list(condition["children"]) if condition["type"] == f"CONJUNCTION_{operator}" else [condition]


def combine_terms(terms: list[Node], operator: str) -> Node:
    if len(terms) == 1:
        return terms[0]
    children = [child for term in terms for child in list_terms(term, operator)]
    return {"class": "CONJUNCTION", "type": f"CONJUNCTION_{operator}", "alias": "", "children": children}


def create_comparison(comparison_type: str, left: Node, right: Node) -> Node:
    return {"class": "COMPARISON", "type": comparison_type, "alias": "", "left": left, "right": right}


def create_null_test(operand: Node) -> Node:
    return {"class": "OPERATOR", "type": "OPERATOR_IS_NULL", "alias": "", "children": [operand]}


def _remove_locations(node: Node) -> Node:
    return {key: value for key, value in node.items() if not key.startswith("query_location")}


def _list_unnamed_columns(tree: Node) -> list[Node]:
    return [column for node in iterate_nodes(tree) for column in node.get("select_list", ()) if not column["alias"]]


def _normalize_statement(tree: Node) -> object:
    """Removes the subquery in which DuckDB prints each VALUES list."""

    def unwrap_values(node: Node) -> object:
        source = node.get("alias") == "valueslist" and node.get("subquery", {}).get("node", {}).get("from_table")
        return source if source and source["type"] == "EXPRESSION_LIST" else node

    return json.loads(json.dumps(tree["statements"][0]["node"]), object_hook=unwrap_values)
