"""Concurrent reads, as a scan starts them, whose responses queue on the link."""

import asyncio

import pytest
from scripted_node import ScriptedNode

from varve import aio

READ_COUNT = 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="An attempt expires after 2 s although responses arrive")
def test_reads_behind_arriving_responses_are_not_resent(node: ScriptedNode) -> None:
    node.scripts["get_snapshot"] = "VERSION+1"
    node.transfer_seconds = iter([0.25] * READ_COUNT)

    async def read_snapshots() -> None:
        async with aio.connect(node.address, timeout=300) as client:
            await asyncio.gather(*(client.get_database("acme").get_snapshot() for _ in range(READ_COUNT)))

    asyncio.run(read_snapshots())

    assert len(node.requests["get_snapshot"]) == READ_COUNT
