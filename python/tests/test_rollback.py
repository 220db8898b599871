"""R44: a client witnesses a rollback of the store."""

import shutil
from pathlib import Path

import pytest
from local_cluster import LocalCluster

import varve
from varve._witness import WitnessedPositions
from varve.v1.service_pb2 import EpochPosition, Request, Response


def test_client_that_saw_a_lost_commit_fails_permanently(tmp_path: Path) -> None:
    directory, image = tmp_path / "cluster", tmp_path / "image"
    cluster = LocalCluster(directory, 40, 1, "--store-profile=none")
    with varve.connect(cluster.endpoints) as client:
        database = client.get_database("acme")
        with cluster:
            client.create_database("acme")
        shutil.copytree(directory, image)
        with cluster:
            database.new_commit().add_block("events", b"lost").commit()
        shutil.rmtree(directory)
        shutil.copytree(image, directory)

        with cluster, varve.connect(cluster.endpoints) as new_client:
            for version in range(1, 10):
                assert (
                    new_client.get_database("acme").new_commit().add_block("events", b"new").commit().version == version
                )
            with pytest.raises(varve.RejectedError) as read:
                database.get_snapshot()
        with pytest.raises(varve.UncertainOutcomeError) as commit:
            database.new_commit().add_block("events", b"refused").commit()

    assert (read.value.code, commit.value.code) == ("HISTORY_LOST", "HISTORY_LOST")


def test_position_is_dropped_only_after_a_later_epoch_has_confirmed_it() -> None:
    witness = WitnessedPositions()

    def create_request() -> Request:
        request = Request()
        witness.set_positions(request, 0)
        return request

    def record_position(request: Request, suffix: int, position: int) -> list[int]:
        received = EpochPosition(epoch_suffix=suffix, position=position, shard_count=1)
        witness.record_response(request, 0, Response(epoch_position=received))
        return [known.position for known in create_request().witnessed_positions]

    assert record_position(create_request(), 1, 3) == [3]
    delayed = create_request()
    assert record_position(create_request(), 1, 9) == [9]
    assert record_position(delayed, 1, 4) == [9]
    assert record_position(delayed, 2, 12) == [9, 12]
    assert record_position(create_request(), 2, 12) == [12]
