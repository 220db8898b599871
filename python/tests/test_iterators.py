"""An iteration that has failed never reports its end."""

import asyncio

import pytest
from local_cluster import LocalCluster
from scripted_node import ScriptedNode

import varve


def test_scan_and_listing_keep_failing(cluster: LocalCluster, database: varve.Database) -> None:
    database.get_table("events").append({"id": [1]})
    snapshot = database.get_snapshot()
    iterators = [snapshot.scan_table("events"), snapshot.list_blocks("events")]
    database.get_table("events").append({"id": [2]})
    cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")
    for iterator in iterators * 3:
        with pytest.raises(varve.VersionExpiredError):
            next(iterator)


@pytest.mark.parametrize("method", ["scan_table", "list_blocks"])
def test_asyncio_iterator_keeps_failing(node: ScriptedNode, method: str) -> None:
    async def iterate_table() -> None:
        async with varve.aio.connect(node.address) as client:
            iterator = getattr(await client.get_database("acme").get_snapshot(), method)("events")
            for _ in range(3):
                with pytest.raises(varve.NotFoundError):
                    await anext(iterator)

    node.scripts["list_blocks"] = "TABLE_NOT_FOUND"
    asyncio.run(iterate_table())


@pytest.mark.parametrize("method", ["scan_table", "list_blocks"])
def test_asyncio_iterator_fails_after_cancellation(node: ScriptedNode, method: str) -> None:
    async def iterate_table() -> None:
        async with varve.aio.connect(node.address) as client:
            iterator = getattr(await client.get_database("acme").get_snapshot(), method)("events")
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0):
                    await anext(iterator)
            with pytest.raises(RuntimeError, match="interrupted by CancelledError"):
                await anext(iterator)

    node.scripts["list_blocks"] = "SILENCE"
    asyncio.run(iterate_table())
