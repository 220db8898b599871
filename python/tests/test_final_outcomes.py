"""Nothing commits after the outcome "cancelled"."""

import asyncio
import time

import pytest
from local_cluster import LocalCluster
from scripted_node import ScriptedNode

import varve
from varve._job import Job


def test_resolve_of_other_client_stops_call_that_has_sent_nothing(
    database: varve.Database, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    begin_run = Job.begin_run
    with varve.connect(cluster.endpoints) as supervisor, monkeypatch.context() as patch:

        async def begin_after_resolve(job: Job) -> None:
            outcome = await asyncio.to_thread(supervisor.get_database(database.name).resolve, idempotency_key="job")
            assert outcome.state is varve.OutcomeState.CANCELLED
            await begin_run(job)

        patch.setattr(Job, "begin_run", begin_after_resolve)
        with pytest.raises(varve.UncertainOutcomeError) as error:
            database.get_table("events").append({"id": [1]}, idempotency_key="job")
    assert error.value.code == "SUPERSEDED"
    assert not database.get_table("events").append({"id": [1]}, idempotency_key="job").replayed


def test_drop_carries_log_position_from_its_start(node: ScriptedNode) -> None:
    node.scripts["drop_database"] = "NOT_LEADER RECEIPT"
    with varve.connect(node.address) as client:
        client.drop_database("acme")
    assert [request.log_position for request in node.requests["drop_database"]] == [17, 17]


def test_drop_carries_its_start_by_both_clocks_of_the_leader(node: ScriptedNode) -> None:
    node.scripts.update(get_log_position="NOT_LEADER POSITION+17+clocks", drop_database="RECEIPT")
    with varve.connect(node.address) as client:
        client.drop_database("acme")
    start = node.requests["drop_database"][0].run_start
    assert start.shard_time_us < 0
    assert start.time_ms == 1_000_000 - abs(start.shard_time_us) // 1000
    assert start.leader_time_ms == start.time_ms + 1_000_000


def test_drop_dates_its_start_by_a_second_read_after_a_slow_one(node: ScriptedNode) -> None:
    node.scripts.update(get_log_position="POSITION+17+clocks+slow POSITION+99+clocks", drop_database="RECEIPT")
    with varve.connect(node.address) as client:
        client.drop_database("acme")
    drop = node.requests["drop_database"][0]
    assert drop.log_position == 17
    assert 0 < drop.run_start.max_error_ms < 1000 <= -drop.run_start.shard_time_us // 1000
    assert drop.run_start.epoch_clock.end_position == 99
    assert drop.client_time_ms <= time.time_ns() // 1_000_000 - 1000
