"""The timeouts of AnyIO hide no outcome."""

import asyncio

import pytest
from scripted_node import ScriptedNode
from test_final_outcomes import FORMS, advance_loop_time

import varve
from varve import aio

anyio = pytest.importorskip("anyio")


@pytest.mark.parametrize("scope_name", ["fail_after", "move_on_after"])
@pytest.mark.parametrize("form", ["direct", "wait_for", "gather_exceptions"])
@pytest.mark.parametrize("script", ["RECEIPT", "SILENCE"])
def test_timeout_around_gather_is_uncertain(node: ScriptedNode, scope_name: str, form: str, script: str) -> None:
    node.scripts["commit"] = script

    async def run_commit() -> None:
        async with aio.connect(node.address) as client:
            task = asyncio.ensure_future(FORMS[form](client.get_database("acme").new_commit().commit))

            async def expire_timeout() -> None:
                while not (task.done() if script == "RECEIPT" else node.requests["commit"]):  # noqa: ASYNC110
                    await asyncio.sleep(0)
                advance_loop_time()
                await asyncio.sleep(600)

            with getattr(anyio, scope_name)(100):
                await asyncio.gather(expire_timeout(), task)

    with pytest.raises(varve.UncertainOutcomeError):
        asyncio.run(run_commit())


def test_timeout_is_ordinary_after_gather_has_returned(node: ScriptedNode) -> None:
    node.scripts["commit"] = "RECEIPT"

    async def commit_and_sleep() -> None:
        async with aio.connect(node.address) as client:
            with anyio.fail_after(100):
                await asyncio.gather(client.get_database("acme").new_commit().commit())
                advance_loop_time()
                await asyncio.sleep(600)

    with pytest.raises(TimeoutError):
        asyncio.run(commit_and_sleep())
