"""Times Spark on a Varve table and on Parquet files with the same rows, alternately, and checks that the results agree.

Usage: spark-submit --jars varve-spark.jar benchmark.py ENDPOINTS DATABASE TABLE PARQUET_PATH PREDICATE

It also copies the files to Parquet in a temporary directory, and to the table TABLE_copy.
"""

import sys
import tempfile
import time
from collections.abc import Callable

from pyspark.sql import DataFrame, Row, SparkSession, functions

WARMUP_COUNT = 2
RUN_COUNT = 3


def hash_rows(rows: DataFrame) -> DataFrame:
    """Returns a cheap aggregate that needs every value."""
    return rows.select(functions.count("*"), functions.bit_xor(functions.xxhash64(*rows.columns)))


def get_fetched_bytes(query: DataFrame) -> int:
    scan = query._jdf.queryExecution().executedPlan().collectLeaves().head()
    return int(scan.metrics().apply("fetchedBytes").value())


def compare_times(name: str, run_parquet: Callable[[], object], run_varve: Callable[[], object]) -> None:
    seconds: dict[str, list[float]] = {"parquet": [], "varve": []}
    for _ in range(WARMUP_COUNT + RUN_COUNT):
        results = []
        for source, run in (("parquet", run_parquet), ("varve", run_varve)):
            start = time.perf_counter()
            results.append(run())
            seconds[source].append(round(time.perf_counter() - start, 2))
        if results[0] != results[1]:
            raise AssertionError(f"{name}: Parquet gave {results[0]}, and Varve {results[1]}")
    print(name, *(f"{source} {times[WARMUP_COUNT:]} s" for source, times in seconds.items()), flush=True)


def run_benchmark(endpoints: str, database: str, table: str, parquet_path: str, predicate: str) -> None:
    # An adaptive plan hides the metrics of its scans.
    spark = SparkSession.builder.config("spark.sql.adaptive.enabled", "false").getOrCreate()
    options = {"endpoints": endpoints, "database": database}
    files = spark.read.parquet(parquet_path)
    rows = spark.read.format("varve").options(**options, table=table).load()

    def compare_reads(name: str, select: Callable[[DataFrame], DataFrame]) -> None:
        def collect_rows(source: DataFrame) -> list[Row]:
            return hash_rows(select(source)).collect()

        compare_times(name, lambda: collect_rows(files), lambda: collect_rows(rows))
        query = hash_rows(select(rows))
        print(f"{name}: {query.collect()[0][0]} rows from {get_fetched_bytes(query)} fetched bytes", flush=True)

    compare_reads("all", lambda source: source)
    compare_reads("two columns", lambda source: source.select(source.columns[0], source.columns[-1]))
    compare_reads("predicate", lambda source: source.where(predicate))

    copy_options = {**options, "table": table + "_copy"}
    with tempfile.TemporaryDirectory() as output_directory:
        compare_times(
            "write",
            lambda: files.write.parquet(output_directory, mode="overwrite", compression="zstd"),
            lambda: files.write.format("varve").options(**copy_options).mode("overwrite").save(),
        )
    copy = spark.read.format("varve").options(**copy_options).load()
    if hash_rows(copy).collect() != hash_rows(files).collect():
        raise AssertionError("The copy has other rows than the files")


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
