"""Competing consumer processes, while they and the leaders are killed and versions are compacted and expired."""

import os
import random
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import pytest
import xxhash
from local_cluster import LocalCluster

import varve

PARTITIONS = ["orders/0", "orders/1"]


class Consumers:
    """Two processes for each partition, as during a rebalance."""

    def __init__(self, cluster: LocalCluster, log_directory: Path) -> None:
        self.cluster = cluster
        self.log_directory = log_directory
        self.start_count = 0
        self.processes = [self.start_process(index) for index in range(2 * len(PARTITIONS))]

    def start_process(self, index: int) -> subprocess.Popen[bytes]:
        self.start_count += 1
        arguments = [self.cluster.endpoints, PARTITIONS[index % len(PARTITIONS)], str(self.start_count)]
        with (self.log_directory / f"{self.start_count}.outcomes").open("w") as log:
            return subprocess.Popen(
                [sys.executable, Path(__file__).with_name("consumer.py"), *arguments],
                stdout=log,
                env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
            )

    def restart_process(self, index: int) -> None:
        self.processes[index].kill()
        assert self.processes[index].wait() == -signal.SIGKILL
        self.processes[index] = self.start_process(index)

    def kill_processes(self) -> None:
        for process in self.processes:
            process.kill()
        assert {process.wait() for process in self.processes} == {-signal.SIGKILL}

    def read_outcomes(self) -> dict[str, set[int]]:
        batches = defaultdict(set)
        for log in self.log_directory.glob("*.outcomes"):
            for batch, outcome in map(str.split, log.read_text().split("\n")[:-1]):
                batches[outcome].add(int(batch))
        return batches


@pytest.fixture
def consumers(tmp_path: Path) -> Iterator[Consumers]:
    with LocalCluster(tmp_path / "cluster", 20, 4) as cluster:
        cluster.run_command("db", "create", "stream")
        consumers = Consumers(cluster, tmp_path)
        yield consumers
        consumers.kill_processes()


def wait_for_progress(database: varve.Database) -> None:
    deadline = time.monotonic() + 60
    for partition in PARTITIONS:
        initial_offset = database.get_offset(partition)
        while database.get_offset(partition) == initial_offset:
            assert time.monotonic() < deadline, f"The offset of {partition} stays at {initial_offset}"


def check_rows_match_offsets(database: varve.Database) -> None:
    snapshot = database.get_snapshot()
    query = "SELECT source, [count(*), count(DISTINCT number), max(number) + 1] AS counts FROM events GROUP BY source"
    counts = {row["source"]: row["counts"] for row in snapshot.sql(query).to_arrow().to_pylist()}
    assert counts == {partition: 3 * [snapshot.get_offset(partition)] for partition in PARTITIONS}


def find_leader_pid(cluster: LocalCluster) -> int:
    status = cluster.run_command("status")
    shard = status["shards"][xxhash.xxh3_64_intdigest(b"stream") % len(status["shards"])]
    return int(next(node["pid"] for node in status["nodes"] if node["address"] == shard["leader_address"]))


def test_delivers_every_row_exactly_once(consumers: Consumers) -> None:
    cluster = consumers.cluster
    generator = random.Random(1)
    with varve.connect(cluster.endpoints) as client:
        database = client.get_database("stream")
        wait_for_progress(database)
        for fault in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM, signal.SIGKILL):
            leader_pid = find_leader_pid(cluster)
            os.kill(leader_pid, fault)
            try:
                for _ in range(4):
                    consumers.restart_process(generator.randrange(len(consumers.processes)))
                    wait_for_progress(database)
            finally:
                if fault == signal.SIGSTOP:
                    os.kill(leader_pid, signal.SIGCONT)
            assert cluster.run_command("compact", "stream")["removed_blocks"] > 1
            cluster.run_command("expire", "stream", "--keep-versions=1", "--yes")
            check_rows_match_offsets(database)
        consumers.kill_processes()

        check_rows_match_offsets(database)
        outcomes = consumers.read_outcomes()
        stored_batches = set(database.sql("SELECT DISTINCT batch FROM events").to_arrow()["batch"].to_pylist())
        print({outcome: len(batches) for outcome, batches in outcomes.items()}, database.get_snapshot().list_offsets())
        assert set() < outcomes["committed"] <= stored_batches
        assert outcomes["rejected"]
        assert outcomes["rejected"].isdisjoint(stored_batches)
        with pytest.raises(varve.VersionExpiredError):
            database.get_snapshot(1)
