"""Compares the joins whose conditions Varve rewrites with DuckDB without its optimizer, or with computed rows."""

import contextlib
import random
from collections import Counter
from collections.abc import Iterator
from typing import Any

import duckdb
import pyarrow as pa
import pytest
from java_driver import JavaDriver
from local_cluster import LocalCluster

import varve
from varve._duckdb import IS_DUCKDB_1, DuckDb
from varve._join_conditions import extract_equalities

NULL_SAFE_CONDITION = "l.k = r.k OR (l.k IS NULL AND r.k IS NULL)"
UNION_KEY = "(CASE WHEN l.k IS NOT NULL THEN union_value(n := l.k) END)"
HASH_JOIN_CONDITIONS = [
    NULL_SAFE_CONDITION,
    "(r.k IS NULL AND l.k IS NULL) OR r.k = l.k",
    "(l.k = r.k AND r.t > 50) OR (r.k = l.k AND r.id < 3)",
    "l.k + 1 = abs(r.k) OR (l.k + 1 IS NULL AND abs(r.k) IS NULL)",
]
OTHER_CONDITIONS = [
    "(l.k = r.k AND l.t = r.t AND l.id > 5) OR (l.t = r.t AND r.id < 9 AND l.k = r.k)",
    "(l.k = r.k AND (l.t > 80 OR r.t > 80)) OR (l.k = r.k AND l.t IS NULL)",
    "(l.k = r.k AND l.t > 50) OR (l.k IS NULL AND r.k IS NULL)",
    "l.k = r.k OR (l.k IS NULL AND r.k IS NULL AND l.t > 50)",
    "l.k = r.k OR (l.k = r.k AND l.t > 50)",
    "l.k = r.k OR l.k IS NULL",
    "l.k = r.k OR l.t = r.t",
    f"NOT ({NULL_SAFE_CONDITION})",
    f"({NULL_SAFE_CONDITION}) AND NOT (l.t = r.t OR (l.t IS NULL AND r.t IS NULL))",
    f"({NULL_SAFE_CONDITION}) AND TRY_CAST(l.t * 3 AS TINYINT) > coalesce(NULL, 1::TINYINT)",
    f"({NULL_SAFE_CONDITION}) AND date_trunc('hour', l.day) >= coalesce(NULL, TIMESTAMP '2027-01-10 05:30:00')",
    f"({NULL_SAFE_CONDITION}) AND 1e-1 + 2e-1 > 3e-1",
    "l.document = r.k OR (l.document IS NULL AND r.k IS NULL)",
    f"{UNION_KEY} = r.k OR ({UNION_KEY} IS NULL AND r.k IS NULL)",
]
SOURCE = "(SELECT *, DATE '2027-01-09' + k::INTEGER AS day, coalesce(k::VARCHAR, 'null')::JSON AS document FROM l) l"


def generate_rows(row_count: int) -> list[dict[str, Any]]:
    generator = random.Random(row_count)
    return [
        {"id": index, "k": generator.choice([0, 1, 2, None]), "t": time if index % 4 else None}
        for index, time in enumerate(generator.sample(range(100), row_count))
    ]


ROWS_BY_TABLE = {"l": generate_rows(90), "r": generate_rows(20)}


@pytest.fixture(scope="module")
def join_database(cluster: LocalCluster) -> Iterator[varve.Database]:
    with varve.connect(cluster.endpoints) as client:
        client.create_database("joins")
        database = client.get_database("joins")
        for name, rows in ROWS_BY_TABLE.items():
            database.get_table(name).append(pa.Table.from_pylist(rows))
        yield database


@pytest.fixture(scope="module")
def java(
    cluster: LocalCluster, join_database: varve.Database, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[JavaDriver]:
    with contextlib.closing(JavaDriver(tmp_path_factory.mktemp("java"), cluster.endpoints, "joins")) as driver:
        yield driver


def count_rows(result: pa.Table) -> Counter[tuple[Any, ...]]:
    return Counter(zip(*(column.to_pylist() for column in result), strict=True))


@pytest.mark.parametrize("condition", HASH_JOIN_CONDITIONS + OTHER_CONDITIONS)
def test_join_by_disjunction_returns_the_same_rows(
    join_database: varve.Database, java: JavaDriver, condition: str
) -> None:
    with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as reference:
        reference.execute("PRAGMA disable_optimizer")
        for name, rows in ROWS_BY_TABLE.items():
            reference.from_arrow(pa.Table.from_pylist(rows)).create(name)
        for join in (", r WHERE", "FULL JOIN r ON"):
            query = f"SELECT l.id AS a, r.id AS b FROM {SOURCE} {join} {condition}"
            expected = Counter(reference.execute(query).fetchall())
            assert count_rows(join_database.sql(query).to_arrow()) == expected, query
            assert Counter(java.run_query(query)) == expected, query


def test_join_by_disjunction_accepts_deep_expression(join_database: varve.Database, java: JavaDriver) -> None:
    query = f"SELECT l.id FROM l JOIN r ON (l.id = r.id AND l.id = 3) OR (l.id = r.id AND r.id = 0{' + 1' * 300})"

    assert count_rows(join_database.sql(query).to_arrow()) == Counter(java.run_query(query)) == {(3,): 1}


@pytest.mark.parametrize(("query_format", "row_count"), [("DESCRIBE {}", 1), ("{} WHERE l.id < 1e999", 20)])
def test_join_by_disjunction_runs_in_any_query(
    join_database: varve.Database, java: JavaDriver, query_format: str, row_count: int
) -> None:
    query = query_format.format("SELECT l.id FROM l JOIN r ON l.id = r.id OR (l.id IS NULL AND r.id IS NULL)")

    assert join_database.sql(query).to_arrow().num_rows == len(java.run_query(query)) == row_count


def test_join_by_disjunction_keeps_parameters_and_names(join_database: varve.Database) -> None:
    subquery = f"(SELECT count(*) FROM l JOIN r ON {NULL_SAFE_CONDITION})"
    [name] = duckdb.sql(f"WITH l(k) AS (SELECT 1), r(k) AS (SELECT 1) SELECT {subquery}").columns
    query = "SELECT ? + l.id FROM l, r WHERE (l.id = r.id AND l.id = ?) OR (l.id = r.id AND r.id = ?) ORDER BY 1"

    assert join_database.sql(query, [100, 2, 3]).to_arrow().to_pydict() == {"($1 + l.id)": [102, 103]}
    assert join_database.sql(f"FROM (SELECT {subquery})").to_arrow().column_names == [name]


@pytest.mark.parametrize("join_type", ["INNER", "LEFT"])
@pytest.mark.parametrize("condition", HASH_JOIN_CONDITIONS)
def test_join_by_disjunction_is_a_hash_join(condition: str, join_type: str) -> None:
    assert "HASH_JOIN" in explain_query(f"FROM l {join_type} JOIN r ON {condition}, (VALUES (1)) WHERE l.t % 2 = 0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The join compares all pairs of rows")
@pytest.mark.parametrize(
    "query",
    [
        f"SELECT (SELECT count(*) FROM l JOIN r ON {NULL_SAFE_CONDITION})",
        f"SELECT union_value(n := l.t) AS n FROM l JOIN r ON {NULL_SAFE_CONDITION}",
        f"FROM l JOIN r ON {NULL_SAFE_CONDITION} WHERE l.t > 1e0",
        "FROM l LEFT JOIN r ON (l.k = r.k AND l.t > 1) OR (l.k = r.k AND r.t > 1)",
    ],
)
def test_join_by_disjunction_in_other_queries_is_a_hash_join(query: str) -> None:
    assert "HASH_JOIN" in explain_query(query)


def explain_query(query: str) -> str:
    with contextlib.closing(DuckDb()) as database:
        for name, rows in ROWS_BY_TABLE.items():
            database.connection.from_arrow(pa.Table.from_pylist(rows)).create(name)
        return str(database.connection.sql(f"EXPLAIN {extract_equalities(database.connection, query, [])}").fetchall())


@pytest.mark.parametrize("join_type", ["INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"])
@pytest.mark.parametrize("condition", ["ON l.k = r.k AND l.t >= r.t", "USING (k, t)"])
def test_asof_join_matches_no_null_time(join_database: varve.Database, join_type: str, condition: str) -> None:
    pairs = []
    for row in ROWS_BY_TABLE["l"]:
        candidates = [other for other in ROWS_BY_TABLE["r"] if None not in (*row.values(), other["t"])]
        matches = [
            (other["t"], other["id"]) for other in candidates if other["k"] == row["k"] and other["t"] <= row["t"]
        ]
        pairs.append((row["id"], max(matches)[1] if matches else None))
    inner = [pair for pair in pairs if pair[1] is not None]
    unmatched = [(None, row["id"]) for row in ROWS_BY_TABLE["r"] if row["id"] not in dict(inner).values()]
    expected = {
        "INNER": inner,
        "LEFT": pairs,
        "RIGHT": [*inner, *unmatched],
        "FULL": [*pairs, *unmatched],
        "SEMI": [(left_id, None) for left_id, _ in inner],
        "ANTI": [pair for pair in pairs if pair[1] is None],
    }[join_type]
    right_id = "NULL" if join_type in ("SEMI", "ANTI") else "r.id"
    # With a small estimate of its left side, DuckDB would select a loop join.
    source = "(SELECT l.* FROM l RIGHT JOIN range(90) ON id = range) l"
    query = f"SELECT l.id AS a, {right_id} AS b FROM {source} ASOF {join_type} JOIN r {condition}"

    if IS_DUCKDB_1 and condition.startswith("USING") and join_type in ("RIGHT", "FULL"):
        with pytest.raises(ValueError, match="use ON"):
            join_database.sql(query).to_arrow()
    else:
        assert count_rows(join_database.sql(query).to_arrow()) == Counter(expected)
