"""Moves the equalities within an OR of an ON or WHERE clause out of it, so that DuckDB can use a hash join.

io.varve.sql.internal.query.JoinConditions does the same, and explains why.
"""

import copy
import itertools
import re
from collections.abc import Iterable

import duckdb
import pyarrow as pa

from varve._plan_nodes import Node
from varve._sql_types import get_type_name
from varve._syntax_tree import (
    combine_terms,
    create_comparison,
    create_null_test,
    format_tree,
    iterate_nodes,
    list_terms,
    parse_tree,
)

_UNION_TYPE = re.compile(r'union(_value)?"?\(', re.IGNORECASE)


def extract_equalities(connection: duckdb.DuckDBPyConnection, query: str, columns: Iterable[pa.Field]) -> str:
    """Returns a query with the result of `query`, which reads tables with `columns`."""
    original = parse_tree(connection, query)
    tree = copy.deepcopy(original)
    for node in iterate_nodes(tree):
        key = "condition" if node.get("ref_type") == "REGULAR" else "where_clause"
        if node.get(key):
            conjuncts = [part for term in list_terms(node[key], "AND") for part in _split_disjunction(connection, term)]
            node[key] = combine_terms(conjuncts, "AND")
    rewritten = None if tree == original else format_tree(connection, tree, original)
    if rewritten is None or any(map(_UNION_TYPE.search, [rewritten, *map(get_type_name, columns)])):
        return query
    return rewritten


def _split_disjunction(connection: duckdb.DuckDBPyConnection, condition: Node) -> list[Node]:
    """Returns conjuncts that are all true exactly if `condition` is."""
    branches = [list_terms(branch, "AND") for branch in list_terms(condition, "OR")]
    for equality in itertools.chain(*branches) if len(branches) > 1 else ():
        if equality["type"] not in ("COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM"):
            continue
        left, right = equality["left"], equality["right"]
        if not (_reads_column(left) and _reads_column(right)):
            continue
        spellings = (equality, create_comparison(equality["type"], right, left))
        null_tests = (create_null_test(left), create_null_test(right))
        if not all(
            any(term in spellings for term in branch) or all(test in branch for test in null_tests)
            for branch in branches
        ) or _is_volatile(connection, equality):
            continue
        remainders = [[term for term in branch if term not in spellings] for branch in branches]
        if any(len(remainder) == len(branch) for remainder, branch in zip(remainders, branches, strict=True)):
            null_safe_equality = create_comparison("COMPARE_NOT_DISTINCT_FROM", left, right)
            # DuckDB 1 has no outer hash join with an OR of both sides, so the plain form is replaced, unlike in Java.
            # The second key is needed because a cast can return null, as for the JSON value null.
            is_plain = all(not terms or all(term in null_tests for term in terms) for terms in remainders)
            is_plain = is_plain and [] in remainders and equality["type"] == "COMPARE_EQUAL"
            return [null_safe_equality, create_comparison("COMPARE_EQUAL", *null_tests) if is_plain else condition]
        if [] in remainders:
            return [equality, condition]
        remainder = combine_terms([combine_terms(terms, "AND") for terms in remainders], "OR")
        return [equality, *_split_disjunction(connection, remainder)]
    return [condition]


def _reads_column(operand: Node) -> bool:
    classes = {node.get("class") for node in iterate_nodes(operand)}
    return "COLUMN_REF" in classes and not classes & {"SUBQUERY", "STAR"}


def _is_volatile(connection: duckdb.DuckDBPyConnection, expression: Node) -> bool:
    names = [node["function_name"].lower() for node in iterate_nodes(expression) if "function_name" in node]
    query = "SELECT 1 FROM system.main.duckdb_functions() WHERE stability = 'VOLATILE' AND function_name IN ?"
    return bool(names and connection.execute(query, [names]).fetchall())
