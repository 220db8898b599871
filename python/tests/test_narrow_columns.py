"""Reads of one-byte columns from a node with the smallest heap."""

from pathlib import Path

import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve


@pytest.mark.xfail(strict=True, raises=varve.RejectedError, reason="A packed page reserves 24 bytes for each value")
def test_block_of_two_million_tinyint_values_is_read(tmp_path: Path) -> None:
    rows = pa.table({f"c{index}": pa.array([*range(100)] * 1000, pa.int8()) for index in range(20)})
    cluster = LocalCluster(tmp_path, 50, 1, "--store-profile=none")
    cluster.environment["VARVE_JAVA_OPTS"] = "-Xmx128m"
    with cluster, varve.connect(cluster.endpoints) as client:
        client.create_database("acme")
        database = client.get_database("acme")
        database.get_table("t").append(rows)

        assert database.get_snapshot().read_table("t").to_arrow().to_pydict() == rows.to_pydict()
