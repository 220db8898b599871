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
from typing import Any

import duckdb
import pyarrow as pa
from data_sets import AREAS, DATA_SETS, write_files

import varve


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
    connection.execute(f"CREATE TABLE areas AS {AREAS}")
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
