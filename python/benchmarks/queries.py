"""Times dashboard queries from Python and Java beside DuckDB on local Parquet, and prints one JSON line for each.

It writes a data set as Parquet files, imports it into a new database of a running cluster, and compares the answers.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import pyarrow as pa

import varve

FILE_COUNT = 90


class DataSet(NamedTuple):
    row_count: int
    columns: str
    """A select list over the row number `n` and its `share` of all rows."""
    queries: dict[str, str]


def create_orders() -> DataSet:
    """Narrow rows of 90 days, in time order."""
    day = "placed >= '2027-02-10' AND placed < '2027-02-11'"
    totals = "SELECT count(*), sum(price) FROM t WHERE "
    return DataSet(
        20_000_000,
        """n AS id, TIMESTAMP '2027-01-01' + to_microseconds((share * 90 * 86400e6)::BIGINT) AS placed,
        (hash(n, 'buyer') % 200000)::BIGINT AS buyer, 'area-' || buyer % 16 AS area,
        ['new', 'packed', 'sent', 'refunded'][(hash(n, 'state') % 4)::INTEGER + 1] AS state,
        'item-' || hash(n, 'item') % 50000 AS item, (hash(n, 'units') % 9 + 1)::INTEGER AS units,
        ((hash(n, 'price') % 50000)::INTEGER * 0.01)::DECIMAL(12, 2) AS price, buyer || '@example.org' AS contact""",
        {
            "constant": "SELECT 1",
            "all_days": "SELECT area, sum(price) FROM t WHERE placed < '2027-03-31' GROUP BY area ORDER BY area",
            "day": totals + day,
            "day_cast": totals + "placed::DATE = '2027-02-10'",
            "day_interval": totals + "placed BETWEEN DATE '2027-02-11' - INTERVAL 1 DAY AND DATE '2027-02-11'",
            "day_join": f"SELECT zone, sum(price) FROM t JOIN areas USING (area) WHERE {day} GROUP BY 1 ORDER BY 1",
            "day_cte": f"WITH selected AS (FROM t WHERE {day}) SELECT count(*), sum(price) FROM selected",
            "latest": "FROM t ORDER BY placed DESC LIMIT 20",
            "buyer": "FROM t WHERE buyer = 777 ORDER BY id",
            "id": "FROM t WHERE id = 100000",
            "id_list": "FROM t WHERE id IN (100000, 100001, 100002, 100003, 100004, 100005) ORDER BY id",
        },
    )


def create_profiles() -> DataSet:
    """Rows of about 600 bytes in 45 columns, with text keys, in no order."""
    measures = ", ".join(f"(hash(n, {index}) % 100000) / 100 AS measure_{index}" for index in range(30))
    labels = ", ".join(f"'label-' || hash(n, {index}, 'label') % 3000 AS label_{index}" for index in range(10))
    return DataSet(
        2_000_000,
        f"""md5(n::VARCHAR) AS key, 'org-' || hash(n, 'org') % 5000 AS organization, 'area-' || hash(n) % 16 AS area,
        TIMESTAMP '2020-01-01' + to_seconds((hash(n, 'seen') % 200000000)::BIGINT) AS seen,
        sha256(n || 'a') || sha256(n || 'b') AS notes, {measures}, {labels}""",
        {
            "all_rows": "SELECT area, max(measure_3) FROM t GROUP BY area ORDER BY area",
            "key": "FROM t WHERE key = md5('100000')",
            "key_list": "FROM t WHERE key IN (md5('1'), md5('20'), md5('300'), md5('4000'), md5('50000')) ORDER BY key",
            "key_prefix": "SELECT count(*), max(measure_1) FROM t WHERE key LIKE 'abc%'",
            "organization": "FROM t WHERE organization = 'org-42' ORDER BY key",
            "latest": "FROM t ORDER BY seen DESC, key LIMIT 20",
        },
    )


DATA_SETS = {"orders": create_orders, "profiles": create_profiles}


def write_files(
    connection: duckdb.DuckDBPyConnection, data_set: DataSet, row_count: int, directory: Path
) -> list[Path]:
    files = [directory / f"part-{index:02}.parquet" for index in range(FILE_COUNT)]
    for index, file in enumerate(files):
        numbers = f"range({index * row_count // FILE_COUNT}, {(index + 1) * row_count // FILE_COUNT}) AS numbers(n)"
        rows = connection.sql(f"SELECT {data_set.columns} FROM (SELECT n, n / {row_count} AS share FROM {numbers})")
        rows.write_parquet(str(file), compression="zstd")
    return files


def time_query(run_query: Callable[[str], pa.Table], query: str, round_count: int) -> tuple[float, pa.Table]:
    """Returns the median milliseconds after as many untimed rounds, and the answer."""
    durations = []
    for _ in range(2 * round_count):
        start_time = time.perf_counter()
        answer = run_query(query)
        durations.append(1000 * (time.perf_counter() - start_time))
    return round(statistics.median(durations[round_count:]), 1), answer


def run_benchmark(options: argparse.Namespace, directory: Path) -> bool:
    """Returns whether all answers were right."""

    def run_command(*arguments: object) -> dict[str, Any]:
        command = [options.varve, *map(str, arguments), f"--endpoints={options.endpoints}", "--output=json"]
        return dict(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout))

    data_set = DATA_SETS[options.data_set]()
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    files = write_files(connection, data_set, options.rows or data_set.row_count, directory)
    connection.read_parquet(list(map(str, files))).create_view("t")
    connection.execute("CREATE TABLE areas AS SELECT 'area-' || range AS area, range % 3 AS zone FROM range(16)")
    name = f"bench-{uuid.uuid4()}"
    is_right = True
    with varve.connect(options.endpoints) as client:
        client.create_database(name)
        database = client.get_database(name)
        database.get_table("areas").append(connection.table("areas").to_arrow_table())
        run_command("import", name, "t", *files)
        if options.order_by:
            run_command("compact", name, "t", f"--order-by={options.order_by}")
        java_reports: list[dict[str, Any]] = [{} for _ in data_set.queries]
        if not options.without_java:
            rounds = f"--rounds={options.rounds}"
            java_reports = run_command("bench", "queries", rounds, name, *data_set.queries.values())["queries"]
        for (query_name, query), java in zip(data_set.queries.items(), java_reports, strict=True):
            parquet_ms, expected = time_query(lambda sql: connection.sql(sql).to_arrow_table(), query, options.rounds)
            python_ms, answer = time_query(lambda sql: database.sql(sql).to_arrow(), query, options.rounds)
            is_equal = answer.to_pylist() == expected.to_pylist() and java.get("row_count") in (None, len(expected))
            is_right &= is_equal
            times = {"parquet_ms": parquet_ms, "python_ms": python_ms, "java_ms": java.get("median_ms")}
            report = {"query": query_name, **times, "scanned_bytes": java.get("scanned_bytes"), "is_equal": is_equal}
            print(json.dumps(report), flush=True)
        client.drop_database(name)
    return is_right


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--endpoints", default="127.0.0.1:7400", help="nodes of a running cluster")
    parser.add_argument("--varve", default=Path(__file__).parents[2] / "bin/varve", help="the command")
    parser.add_argument("--data-set", choices=DATA_SETS, default="orders")
    parser.add_argument("--rows", type=int, help="in place of 20 million orders or 2 million profiles")
    parser.add_argument("--order-by", help="columns by which to sort the table after the import")
    parser.add_argument("--rounds", type=int, default=5, help="timed runs of each query")
    parser.add_argument("--without-java", action="store_true")
    with tempfile.TemporaryDirectory(prefix="varve-bench-") as temporary_directory:
        raise SystemExit(0 if run_benchmark(parser.parse_args(), Path(temporary_directory)) else 1)
