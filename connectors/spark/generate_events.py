"""Writes a wide data set for benchmark.py: 40 columns, half of them text, over 16 days of 100,000 rows.

Usage: spark-submit generate_events.py OUTPUT_DIRECTORY
"""

import sys

from pyspark.sql import SparkSession

DAY_COUNT = 16
ROWS_PER_DAY = 100_000


def format_random(limit: int, *seeds: object) -> str:
    """Returns SQL for a number below limit that depends only on the row and the seeds."""
    return f"pmod(xxhash64(id, {', '.join(map(str, seeds))}), {limit})"


def list_columns() -> list[str]:
    columns = ["id", f"DATE '2026-10-01' + int(id div {ROWS_PER_DAY}) AS day"]
    for index in range(12):
        number = format_random(10 ** (index % 6 + 1), index)
        columns.append(f"if({format_random(10, index, 1)} > 0, int({number}), NULL) AS count_{index}")
    columns += [f"{format_random(10**6, index, 2)} / 7 AS ratio_{index}" for index in range(6)]
    for index in range(14):
        label = f"'label-é-' || {format_random(4 ** (index % 7 + 1), index, 3)}"
        columns.append(f"if({format_random(5, index, 4)} > 0, {label}, NULL) AS label_{index}")
    columns += [f"md5(string(id * 3 + {index})) AS hash_{index}" for index in range(3)]
    for index in range(3):
        word = f"left(md5(string(int(pow(5000, {format_random(1000, index, 'position')} / 1000)))), 6)"
        words = f"transform(sequence(1, 4 + {format_random(30, index, 5)}), position -> {word})"
        columns.append(f"array_join({words}, ' ') AS text_{index}")
    return columns


if __name__ == "__main__":
    rows = SparkSession.builder.getOrCreate().range(0, DAY_COUNT * ROWS_PER_DAY, 1, DAY_COUNT)
    rows.selectExpr(*list_columns()).write.parquet(sys.argv[1], compression="zstd")
