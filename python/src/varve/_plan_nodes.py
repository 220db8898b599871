"""Reads the JSON of DuckDB's plans."""

import json
from typing import Any

Node = dict[str, Any]


def list_plan_nodes(plan: str) -> list[Node]:
    nodes = []

    def add_node(node: Node) -> Node:
        nodes.append(node)
        return node

    json.loads(plan, object_hook=add_node)
    return nodes


def list_operands(expression: Node) -> list[Node]:
    """DuckDB 1.5 names the operands of comparisons and casts, and 2.0 lists them like those of any function."""
    names = ("child", "left", "right", "input", "lower", "upper")
    return [*expression.get("children", ()), *(expression[name] for name in names if name in expression)]


def contains_type(expression: Node, type_id: str) -> bool:
    """Returns whether the type of `expression` has the id `type_id`, or has a part that does."""
    return f'"id": "{type_id}"' in json.dumps(expression.get("return_type") or expression.get("value", {}).get("type"))
