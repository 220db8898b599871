"""Branches, through the blocking and the asyncio interface."""

import asyncio
import datetime as dt

import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve


def read_rows(database: varve.Database) -> list[tuple[object, ...]]:
    return [tuple(row.values()) for row in database.sql("FROM t ORDER BY ALL").to_arrow().to_pylist()]


def create_rows(ids: list[int], value: int) -> pa.Table:
    return pa.table({"id": pa.array(ids, pa.int64()), "value": pa.array([value] * len(ids), pa.int64())})


def test_branch_is_changed_and_published_beside_an_append(database: varve.Database) -> None:
    first = database.get_table("t").append(create_rows([1, 2, 3], 0), idempotency_key="load")
    assert database.create_branch("fix", max_age=dt.timedelta(hours=1)).version == first.version
    branch = database.get_branch("fix")

    assert branch.get_table("t").append(create_rows([1, 2, 3], 0), idempotency_key="load").replayed
    branch.get_table("t").upsert(create_rows([2, 4], 1), ["id"], idempotency_key="correction")
    branch.get_table("t").delete("id = 3")
    database.get_table("t").append(create_rows([5], 0))
    assert read_rows(branch) == [(1, 0), (2, 1), (4, 1)]
    assert read_rows(database) == [(1, 0), (2, 0), (3, 0), (5, 0)]
    [listed] = database.list_branches()
    assert (listed.name, listed.fork_version, listed.latest_version) == ("fix", first.version, first.version + 2)
    assert listed.remaining_time is not None

    published = database.publish_branch("fix", tables=["t"], branch_version=listed.latest_version)
    assert database.publish_branch("fix").version == published.version
    database.drop_branch("fix")

    assert database.get_table("t").upsert(create_rows([2, 4], 1), ["id"], idempotency_key="correction").replayed
    assert read_rows(database) == [(1, 0), (2, 1), (4, 1), (5, 0)]
    assert database.list_branches() == []
    with pytest.raises(varve.NotFoundError, match="branch 'fix' does not exist"):
        branch.get_snapshot()


def test_upserts_of_one_new_key_conflict(database: varve.Database) -> None:
    database.get_table("t").append(create_rows([1], 0))
    database.create_branch("fix")
    database.get_branch("fix").get_table("t").upsert(create_rows([9], 1), ["id"])
    database.get_table("t").upsert(create_rows([9], 2), ["id"])

    with pytest.raises(varve.VersionConflictError):
        database.publish_branch("fix")
    with pytest.raises(ValueError, match="tables"):
        database.publish_branch("fix", tables=[])
    assert read_rows(database) == [(1, 0), (9, 2)]


@pytest.mark.parametrize(
    ("predicate", "is_disjoint"),
    [
        ("value = 8", True),
        ("value > 2 AND value < 9", True),
        ("value = 3 OR value = 8", True),
        ("value >= 8", False),
        ("value = 8 OR id = 2", False),
        ("value % 2 = 0", False),
    ],
)
@pytest.mark.parametrize("is_upsert", [False, True])
def test_replacement_conflicts_only_with_rows_in_its_range(
    database: varve.Database, predicate: str, is_disjoint: bool, is_upsert: bool
) -> None:
    table = database.get_table("t")
    table.append(create_rows([0], 8))
    database.create_branch("backfill")
    database.get_branch("backfill").get_table("t").replace(create_rows([1], 8), predicate)
    if is_upsert:
        table.upsert(create_rows([2], 10), ["id"])
    else:
        table.replace(create_rows([2], 10), "value = 10")

    if is_disjoint:
        database.publish_branch("backfill")
        assert read_rows(database) == [(1, 8), (2, 10)]
    else:
        with pytest.raises(varve.VersionConflictError):
            database.publish_branch("backfill")


def test_saved_ids_are_replayed_after_the_drop(cluster: LocalCluster, database: varve.Database) -> None:
    async def publish_rows() -> None:
        async with varve.aio.connect(cluster.endpoints) as client:
            parent = client.get_database(database.name)
            await parent.create_branch("fix", fork_version=0, request_id=client.generate_request_id())
            await parent.get_branch("fix").get_table("t").append(create_rows([1], 0), idempotency_key="load")
            request_id = client.generate_request_id()
            await parent.publish_branch("fix", request_id=request_id)
            await parent.drop_branch("fix", request_id=client.generate_request_id())
            assert (await parent.publish_branch("fix", request_id=request_id)).replayed

    asyncio.run(publish_rows())
    assert read_rows(database) == [(1, 0)]
