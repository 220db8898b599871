"""Reads of a table in which an upsert has marked rows."""

from pathlib import Path

import pytest
from local_cluster import LocalCluster

import varve


def test_scans_omit_marked_rows_and_raw_reads_fail(
    cluster: LocalCluster, database: varve.Database, tmp_path: Path
) -> None:
    database.get_table("t").append({"id": [1, 2, 3, 4], "name": ["a", "b", "c", "d"]})
    corrections = tmp_path / "corrections.csv"
    corrections.write_text("id,name\n1,x\n4,y\n")
    cluster.run_command("import", database.name, "t", str(corrections), "--upsert-key=id")
    snapshot = database.get_snapshot()

    assert snapshot.scan_table("t").read_all().to_pydict() == {"id": [2, 3, 1, 4], "name": ["b", "c", "x", "y"]}
    assert snapshot.scan_table("t", []).read_all().num_rows == 4
    assert database.get_snapshot(1).scan_table("t", ["name"]).read_all().to_pydict() == {"name": ["a", "b", "c", "d"]}
    marked, added = snapshot.list_blocks("t")
    assert (marked.marked_rows, added.marked_rows) == ((0, 3), ())
    with pytest.raises(varve.RejectedError, match="has 2 marked rows"):
        snapshot.read_block("t", marked.id)
