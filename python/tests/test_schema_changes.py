"""Appends beside changes of their table's columns."""

import asyncio
from decimal import Decimal

import pytest
from local_cluster import LocalCluster

import varve
from varve._job import Job
from varve.v1.service_pb2 import Request, Response


def test_key_does_not_replay_other_decimal_with_equal_bytes(cluster: LocalCluster, database: varve.Database) -> None:
    table = database.get_table("events")
    cluster.run_command("table", "create", database.name, "events", "price=DECIMAL(10,1)")
    table.append({"price": [Decimal("1.5")]}, idempotency_key="job")
    assert table.append({"price": [1.5]}, idempotency_key="job").replayed
    cluster.run_command("table", "widen-column", database.name, "events", "price=DECIMAL(12,2)")
    for _ in range(2):
        with pytest.raises(varve.AlreadyCommittedError):
            table.append({"price": [Decimal("0.15")]}, idempotency_key="job")
        assert table.append({"price": [Decimal("1.5")]}, idempotency_key="job").replayed
        cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")


@pytest.mark.parametrize(
    "renames",
    [
        [("a", "c")],
        pytest.param(
            [("a", "c"), ("b", "a"), ("c", "b")],
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="The swap may have preceded the call"),
        ),
    ],
)
def test_second_small_append_follows_renamed_column(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch, renames: list[tuple[str, str]]
) -> None:
    async def send_after_rename(job: Job, request: Request) -> Response:
        monkeypatch.undo()
        for names in renames:
            await asyncio.to_thread(cluster.run_command, "table", "rename-column", database.name, "events", *names)
        return await job.send_attempt(request)

    cluster.run_command("table", "create", database.name, "events", "a=BIGINT", "b=BIGINT")
    database.get_table("events").append({"a": [1], "b": [2]})
    monkeypatch.setattr(Job, "send_attempt", send_after_rename)
    database.get_table("events").append({"a": [1], "b": [2]})
    assert database.get_snapshot().read_table("events").to_arrow().column(0).to_pylist() == [1, 1]


def test_refuses_name_that_was_renamed_before_the_call(cluster: LocalCluster, database: varve.Database) -> None:
    for _ in range(2):
        database.get_table("events").append({"a": [1]})
    cluster.run_command("table", "rename-column", database.name, "events", "a", "b")
    with pytest.raises(varve.InvalidRequestError, match="no column 'a'"):
        database.get_table("events").append({"a": [1]})
