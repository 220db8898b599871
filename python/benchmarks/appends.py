"""Offers typed appends from one process at a fixed mean rate, verifies the rows, and prints a JSON report."""

import argparse
import functools
import json
import math
import random
import time
import uuid
from collections import Counter
from concurrent.futures import Future, ThreadPoolExecutor

import pyarrow as pa

import varve

SCHEMA = pa.schema({"append": pa.int64(), "ids": pa.binary(), "name": pa.string(), "start": pa.timestamp("ns")})


def create_rows(index: int, row_count: int) -> pa.RecordBatch:
    columns = [
        row_count * [index],
        [random.randbytes(48) for _ in range(row_count)],
        row_count * ["POST /v2/orders"],
        row_count * [time.time_ns()],
    ]
    return pa.record_batch(columns, SCHEMA)


def create_database(client: varve.Client, name: str) -> varve.Database:
    client.create_database(name)
    database = client.get_database(name)
    database.get_table("events").append(SCHEMA.empty_table())
    return database


def count_rows(database: varve.Database) -> Counter[int]:
    return Counter(database.get_snapshot().read_table("events", ["append"]).to_arrow()["append"].to_pylist())


def offer_load(databases: list[varve.Database], schedule: list[float], options: argparse.Namespace) -> dict[int, float]:
    """Returns each append's seconds from its scheduled time to its result, or infinity if it failed."""
    latencies: dict[int, float] = {}
    selected = random.choices(databases, [1 / rank for rank in range(1, len(databases) + 1)], k=len(schedule))
    start_time = time.monotonic()

    def record_result(index: int, future: Future[varve.CommitResult]) -> None:
        latencies[index] = math.inf if future.exception() else time.monotonic() - start_time - schedule[index]

    for index, database in enumerate(selected):
        rows = create_rows(index, options.rows)
        if (delay := start_time + schedule[index] - time.monotonic()) > 0:
            time.sleep(delay)
        key = f"job-{index}" if random.random() < options.keyed_share else None
        future = database.get_table("events").append_async(rows, idempotency_key=key)
        future.add_done_callback(functools.partial(record_result, index))
    while len(latencies) < len(schedule):
        time.sleep(0.01)
    return latencies


def run_benchmark(options: argparse.Namespace) -> dict[str, float]:
    total_seconds = options.warmup + options.duration
    schedule = sorted(random.uniform(0, total_seconds) for _ in range(round(options.rate * total_seconds)))
    with varve.connect(options.endpoints) as client, ThreadPoolExecutor(32) as pool:
        names = [f"bench-{uuid.uuid4()}" for _ in range(options.databases)]
        databases = list(pool.map(functools.partial(create_database, client), names))
        start_cpu_seconds, start_time = time.process_time(), time.monotonic()
        latencies = offer_load(databases, schedule, options)
        cpu_seconds, elapsed_seconds = time.process_time() - start_cpu_seconds, time.monotonic() - start_time
        row_counts: Counter[int] = Counter()
        for counts in pool.map(count_rows, databases):
            row_counts.update(counts)
    acknowledged = {index for index, latency in latencies.items() if latency < math.inf}
    measured = sorted(latency for index, latency in latencies.items() if schedule[index] >= options.warmup)
    return {
        "appends_per_second": round(len(acknowledged) / elapsed_seconds),
        "commit_p50_ms": round(1000 * measured[len(measured) // 2], 1),
        "commit_p99_ms": round(1000 * measured[len(measured) * 99 // 100], 1),
        "failed_count": len(schedule) - len(acknowledged),
        "violation_count": sum(row_counts[index] != options.rows for index in acknowledged | row_counts.keys()),
        "client_cpu_cores": round(cpu_seconds / elapsed_seconds, 2),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--endpoints", help="nodes of a running cluster")
    parser.add_argument("--rate", type=float, default=2000, help="appends a second")
    parser.add_argument("--warmup", type=float, default=10, help="seconds")
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--databases", type=int, default=100, help="their load has a Zipf distribution")
    parser.add_argument("--rows", type=int, default=32, help="in each append")
    parser.add_argument("--keyed-share", type=float, default=0.25, help="of appends with an idempotency key")
    report = run_benchmark(parser.parse_args())
    print(json.dumps(report))
    raise SystemExit(1 if report["violation_count"] else 0)
