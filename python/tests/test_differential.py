"""Compares predicates, deletes and queries through Python and Java with DuckDB without its optimizer.

VARVE_SEED selects other statements, and VARVE_ROUND_COUNT more of them.
"""

import contextlib
import os
import random
import re
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import duckdb
import pyarrow as pa
import pytest
from java_driver import JavaDriver
from local_cluster import LocalCluster
from sql_generator import COLUMNS, QUERY_TEMPLATES, generate_predicate, generate_query, quote

import varve

SEED = os.getenv("VARVE_SEED", "1")
ROUND_COUNT = int(os.getenv("VARVE_ROUND_COUNT", "1"))
BLOCK_COUNT = 4
BLOCK_ROW_COUNT = 6
MAX_ATTEMPT_COUNT = 50


class Engines:
    """The table t, in which each block has two neighboring values of each column, and nulls."""

    def __init__(self, cluster: LocalCluster, database: varve.Database, java: JavaDriver) -> None:
        self.database = database
        self.java = java
        self.reference = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
        self.reference.execute("SET TimeZone = 'UTC'; SET Calendar = 'gregorian'; PRAGMA disable_optimizer")
        types = {"id": "BIGINT"} | {name: column.sql_type for name, column in COLUMNS.items()}
        self.reference.execute(f"CREATE TABLE t ({', '.join(map(' '.join, types.items()))})")
        cluster.run_command("table", "create", database.name, "t", *map("=".join, types.items()))
        table = database.get_table("t")
        for block in range(BLOCK_COUNT):
            for row in range(BLOCK_ROW_COUNT):
                texts = [column.values[2 * block + row % 3 % 2] for column in COLUMNS.values()]
                values = ["NULL" if row % 3 == 2 else quote(text) for text in texts]
                self.reference.execute(f"INSERT INTO t VALUES ({block * BLOCK_ROW_COUNT + row}, {', '.join(values)})")
            table.append(self._read_texts(f"id // {BLOCK_ROW_COUNT} = {block}"))
        # The first two blocks get a marked row.
        table.upsert(self._read_texts(f"id IN (0, {BLOCK_ROW_COUNT + 1})"), ["id"])
        # The joins of a table with a union are not rewritten.
        del types["choice"]
        self.reference.execute("CREATE VIEW u AS SELECT * EXCLUDE choice FROM t")
        cluster.run_command("table", "create", database.name, "u", *map("=".join, types.items()))
        database.get_table("u").append(self._read_texts("true").drop_columns("choice"))

    def generate_valid_statement(self, generate: Callable[[], str], query_format: str = "{}") -> str:
        """Passes over the statements whose operands DuckDB cannot compare."""
        for _ in range(MAX_ATTEMPT_COUNT):
            statement = generate()
            with contextlib.suppress(duckdb.BinderException, duckdb.ConversionException):
                self.run_reference_query(query_format.format(statement))
                return statement
        raise AssertionError(f"DuckDB refused {MAX_ATTEMPT_COUNT} statements, such as {statement}")

    def run_reference_query(self, query: str) -> list[tuple[Any, ...]]:
        # The TRY of DuckDB 1.5 is wrong without the optimizer too.
        return self.reference.execute(re.sub(r"TRY\((\w+)::(\w+)\)", r"TRY_CAST(\1 AS \2)", query)).fetchall()

    def check_query(self, query: str) -> None:
        expected = Counter(self.run_reference_query(query))
        python_rows = self.database.sql(query).to_arrow()
        assert Counter(zip(*(column.to_pylist() for column in python_rows), strict=True)) == expected, query
        assert Counter(self.java.run_query(query)) == expected, query

    def check_predicate(self, predicate: str) -> None:
        query = f"SELECT id FROM t WHERE {predicate}"
        expected = {row_id for (row_id,) in self.run_reference_query(query)}
        self.check_query(query)
        assert self._read_ids(predicate) == expected, predicate
        assert self._find_deleted_ids(lambda: self.database.get_table("t").delete(predicate)) == expected, predicate
        assert self._find_deleted_ids(lambda: self.java.delete_rows("t", predicate)) == expected, predicate

    def _read_texts(self, condition: str) -> pa.Table:
        query = f"SELECT COLUMNS(* EXCLUDE bytes)::VARCHAR, bytes FROM t WHERE {condition}"
        return self.reference.execute(query).to_arrow_table()

    def _read_ids(self, predicate: str | None = None) -> set[int]:
        return set(self.database.get_snapshot().read_table("t", ["id"], filter=predicate).to_arrow()["id"].to_pylist())

    def _find_deleted_ids(self, delete_rows: Callable[[], Any]) -> set[int]:
        version = self.database.get_snapshot().version
        delete_rows()
        remaining_ids = self._read_ids()
        self.database.restore(version)
        return set(range(BLOCK_COUNT * BLOCK_ROW_COUNT)) - remaining_ids


@pytest.fixture(scope="module")
def engines(cluster: LocalCluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Engines]:
    with varve.connect(cluster.endpoints) as client:
        client.create_database("differential")
        with contextlib.closing(JavaDriver(tmp_path_factory.mktemp("java"), cluster.endpoints, "differential")) as java:
            yield Engines(cluster, client.get_database("differential"), java)


@pytest.mark.parametrize(
    "predicate",
    [
        "TRY_CAST(number AS TINYINT) > 50",
        "date_trunc('week', stamp) <> TIMESTAMP '2027-01-10'",
        "date_trunc('hour', day) <> TIMESTAMP '2027-01-08 00:00:00'",
        "date_trunc('hour', day) < TIMESTAMP '2027-01-08 05:00:00'",
        "bignum < '50' AND huge // 2 = 2",
        "zoned < '11:00:00+00' AND label.lower() <> 'a' AND document.a = 1",
        "id > 3 AND TRY(number::INTEGER) > 6",
        "year(instant) BETWEEN 40 AND 50",
    ],
)
def test_predicate_that_once_selected_other_rows(engines: Engines, predicate: str) -> None:
    engines.check_predicate(predicate)


@pytest.mark.parametrize("column", COLUMNS)
def test_predicates_select_the_same_rows(engines: Engines, column: str) -> None:
    generator = random.Random(SEED + column)
    for _ in range(ROUND_COUNT):
        engines.check_predicate(
            engines.generate_valid_statement(lambda: generate_predicate(generator, column), "SELECT ({}) FROM t")
        )


@pytest.mark.parametrize("index", range(len(QUERY_TEMPLATES)))
def test_queries_return_the_same_rows(engines: Engines, index: int) -> None:
    generator = random.Random(f"{SEED} {index}")
    engines.check_query(QUERY_TEMPLATES[index].format(P="id > 5", Q="id < 20", C="size"))
    for _ in range(ROUND_COUNT):
        engines.check_query(engines.generate_valid_statement(lambda: generate_query(generator, QUERY_TEMPLATES[index])))


@pytest.mark.parametrize("column", [name for name in COLUMNS if name != "choice"])
def test_joins_by_disjunction_return_the_same_rows(engines: Engines, column: str) -> None:
    equality = f"a.{column} = b.{column}"
    engines.check_query(
        f"SELECT a.id, b.id FROM u a LEFT JOIN u b ON {equality} OR (a.{column} IS NULL AND b.{column} IS NULL) "
        f"UNION ALL SELECT -a.id, b.id FROM u a, u b WHERE ({equality} AND a.id > 9) OR ({equality} AND b.id < 4)"
    )


def test_query_returns_the_values_of_a_scan(engines: Engines) -> None:
    # The greatest values of these two have 39 digits.
    condition = "huge < 1000 AND uhuge < 1000 OR huge IS NULL"
    result = engines.database.sql(f"FROM t WHERE {condition} ORDER BY id").to_arrow()
    expected = engines.database.get_snapshot().read_table("t", filter=condition).to_arrow().sort_by("id")
    for name in set(COLUMNS) - {"token", "single", "score", "day", "stamp", "instant"}:
        assert result[name].to_pylist() == expected[name].to_pylist(), name


def test_try_keeps_column_names_and_groups(engines: Engines) -> None:
    query = "SELECT try(id // ?), count(*) AS n FROM t WHERE id > 3 AND try(ln(id - 5)) > 0 GROUP BY 1 ORDER BY 1;"

    assert engines.database.sql(query, [12]).to_arrow().to_pydict() == {
        "TRY((id // $1))": [0, 1],
        "n": [5, 12],
    }
