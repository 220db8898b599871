"""Times corrections and queries of one table format, and prints one JSON line for each job.

Varve needs a running cluster. Lance (`pylance`) and Delta Lake (`deltalake`) use a temporary directory, and DuckDB runs
their queries through Arrow. Each format needs only its own package, besides `duckdb` and `pyarrow`.
"""

import abc
import argparse
import functools
import importlib
import json
import random
import re
import statistics
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from data_sets import AREAS, DATA_SETS, DataSet, write_files

KEY_COUNT = 1000


class TableFormat(abc.ABC):
    def __init__(self, connection: duckdb.DuckDBPyConnection, directory: Path, endpoints: str) -> None:
        self.connection = connection
        self.directory = directory

    @abc.abstractmethod
    def append_rows(self, rows: pa.Table) -> None: ...

    @abc.abstractmethod
    def upsert_rows(self, rows: pa.Table, key: str) -> None: ...

    @abc.abstractmethod
    def delete_rows(self, predicate: str) -> None: ...

    @abc.abstractmethod
    def run_query(self, query: str) -> pa.Table: ...

    def count_result_rows(self, query: str) -> int:
        return len(self.run_query(query))

    def list_change_readers(self, key: str) -> dict[str, Callable[[], int]]:
        """Each reads the changes of the latest version, and returns their row count."""
        return {}

    def count_stored_bytes(self) -> int:
        return sum(path.stat().st_size for path in self.directory.rglob("*") if path.is_file())


class VarveFormat(TableFormat):
    def __init__(self, connection: duckdb.DuckDBPyConnection, directory: Path, endpoints: str) -> None:
        super().__init__(connection, directory, endpoints)
        client, name = importlib.import_module("varve").connect(endpoints), f"bench-{uuid.uuid4()}"
        client.create_database(name)
        self._database = client.get_database(name)
        self._database.get_table("areas").append(connection.sql(AREAS).to_arrow_table())
        self._table = self._database.get_table("t")
        self._stored_sizes: dict[int, int] = {}

    def append_rows(self, rows: pa.Table) -> None:
        self._table.append(rows)

    def upsert_rows(self, rows: pa.Table, key: str) -> None:
        self._table.upsert(rows, key=[key])

    def delete_rows(self, predicate: str) -> None:
        self._table.delete(predicate)

    def run_query(self, query: str) -> pa.Table:
        return self._database.sql(query).to_arrow()

    def list_change_readers(self, key: str) -> dict[str, Callable[[], int]]:
        version = self._database.get_snapshot().version - 1
        return {
            "changes": lambda: len(self._table.read_changes(version).to_arrow()),
            "changed_keys": lambda: len(self._table.read_changes(version, delete_columns=[key]).to_arrow()),
        }

    def count_stored_bytes(self) -> int:
        """Counts only blocks. `varve bench upserts` also counts the log and the index."""
        self._stored_sizes.update(
            (block.id, block.stored_size) for block in self._database.get_snapshot().list_blocks("t")
        )
        return sum(self._stored_sizes.values())


class LanceFormat(TableFormat):
    def _open_table(self) -> Any:  # noqa: ANN401
        return importlib.import_module("lance").dataset(self.directory)

    def append_rows(self, rows: pa.Table) -> None:
        mode = "append" if self.directory.exists() else "create"
        importlib.import_module("lance").write_dataset(rows, self.directory, mode=mode)

    def upsert_rows(self, rows: pa.Table, key: str) -> None:
        self._open_table().merge_insert(key).when_matched_update_all().when_not_matched_insert_all().execute(rows)

    def delete_rows(self, predicate: str) -> None:
        self._open_table().delete(predicate)

    def run_query(self, query: str) -> pa.Table:
        dataset_class = importlib.import_module("lance").LanceDataset

        def create_scanner(dataset: object, columns: list[str] | None = None, filter: object = None) -> object:
            # Lance 0.38 matches no row for an Arrow expression with a timestamp, so it gets that filter as SQL.
            text, timestamp_count = re.subn(r"\d{4}-\d\d-\d\d [\d:.]+", r"timestamp '\g<0>'", str(filter))
            return dataset_class.scanner(dataset, columns=columns, filter=text if timestamp_count else filter)

        self.connection.register("t", type("Dataset", (dataset_class,), {"scanner": create_scanner})(self.directory))
        return self.connection.sql(query).to_arrow_table()


class DeltaFormat(TableFormat):
    def _open_table(self) -> Any:  # noqa: ANN401
        return importlib.import_module("deltalake").DeltaTable(self.directory)

    def append_rows(self, rows: pa.Table) -> None:
        library = importlib.import_module("deltalake")
        configuration = {"delta.enableChangeDataFeed": "true", "delta.minWriterVersion": "4"}
        options = {} if self.directory.exists() else {"configuration": configuration}
        engine = {"engine": "rust"} if library.__version__.startswith("0.") else {}
        library.write_deltalake(self.directory, rows, mode="append", **options, **engine)

    def upsert_rows(self, rows: pa.Table, key: str) -> None:
        merge = self._open_table().merge(rows, f't."{key}" = s."{key}"', "s", "t")
        merge.when_matched_update_all().when_not_matched_insert_all().execute()

    def delete_rows(self, predicate: str) -> None:
        self._open_table().delete(predicate)

    def run_query(self, query: str) -> pa.Table:
        self.connection.register("t", self._open_table().to_pyarrow_dataset())
        return self.connection.sql(query).to_arrow_table()

    def list_change_readers(self, key: str) -> dict[str, Callable[[], int]]:
        table = self._open_table()
        return {"changes": lambda: table.load_cdf(starting_version=table.version()).read_all().num_rows}


FORMATS: dict[str, Callable[[duckdb.DuckDBPyConnection, Path, str], TableFormat]] = {
    "varve": VarveFormat,
    "lance": LanceFormat,
    "delta": DeltaFormat,
}


def time_job(name: str, table: TableFormat, runs: list[Callable[[], object]]) -> None:
    start_bytes, durations, result = table.count_stored_bytes(), [], None
    for run in runs:
        start_time = time.perf_counter()
        result = run()
        durations.append(1000 * (time.perf_counter() - start_time))
    written_bytes = (table.count_stored_bytes() - start_bytes) // len(runs)
    report = {"median_ms": round(statistics.median(durations)), "written_bytes": written_bytes, "row_count": result}
    print(json.dumps({"job": name, **{key: value for key, value in report.items() if value}}), flush=True)


def run_benchmark(options: argparse.Namespace, data_set: DataSet, directory: Path) -> bool:
    """Returns whether the queries and the final row count were right."""
    connection = duckdb.connect(config={"autoinstall_known_extensions": False})
    connection.execute(f"CREATE TABLE areas AS {AREAS}")
    row_count = options.rows or data_set.row_count
    files = write_files(connection, data_set, row_count, directory)
    table = FORMATS[options.format](connection, directory / "table", options.endpoints)
    for file in files:
        table.append_rows(pq.read_table(file))
    reference = duckdb.connect(config={"autoinstall_known_extensions": False})
    reference.read_parquet(list(map(str, files))).create_view("t")
    is_right = True
    for name in data_set.compared_queries:
        query = data_set.queries[name]
        if table.run_query(query).to_pylist() == reference.sql(query).to_arrow_table().to_pylist():
            time_job(name, table, options.rounds * [functools.partial(table.count_result_rows, query)])
        else:
            is_right = False
            print(json.dumps({"job": name, "is_equal": False}), flush=True)
    generator = random.Random(1)
    corrections = [
        connection.sql(
            data_set.select_rows(f"unnest({generator.sample(range(row_count), KEY_COUNT)}::BIGINT[])", row_count)
        ).to_arrow_table()
        for _ in range(options.rounds)
    ]
    time_job("upsert", table, [functools.partial(table.upsert_rows, rows, data_set.key) for rows in corrections])
    for name, read_changes in table.list_change_readers(data_set.key).items():
        time_job(name, table, options.rounds * [read_changes])
    time_job("delete", table, [lambda: table.delete_rows(data_set.deleted_rows)])
    expected = reference.sql(f"SELECT count(*) FROM t WHERE NOT ({data_set.deleted_rows})").fetchall()
    return is_right and expected == [(table.run_query("SELECT count(*) FROM t")[0][0].as_py(),)]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("format", choices=FORMATS)
    parser.add_argument("--endpoints", default="127.0.0.1:7400", help="nodes of a running cluster")
    parser.add_argument("--data-set", choices=DATA_SETS, default="orders")
    parser.add_argument("--rows", type=int, help="in place of 20 million orders or 2 million profiles")
    parser.add_argument("--rounds", type=int, default=3, help="runs of each job but the delete")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="varve-bench-") as temporary_directory:
        is_right = run_benchmark(arguments, DATA_SETS[arguments.data_set](), Path(temporary_directory))
    raise SystemExit(0 if is_right else 1)
