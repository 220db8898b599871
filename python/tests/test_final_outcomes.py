"""Nothing commits after a TimeoutError or the outcome "cancelled"."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import pytest
from local_cluster import LocalCluster
from scripted_node import ScriptedNode

import varve
from varve import aio
from varve._job import Job

Commit = Callable[[], Awaitable[object]]


async def commit_with_cleanup(commit: Commit) -> None:
    try:
        await commit()
    finally:
        await asyncio.sleep(0.01)


async def commit_in_task_group(commit: Commit) -> None:
    async with asyncio.TaskGroup() as group:
        group.create_task(commit_with_cleanup(commit))


FORMS: dict[str, Callable[[Commit], Awaitable[object]]] = {
    "direct": lambda commit: commit(),
    "cleanup": commit_with_cleanup,
    "task_group": commit_in_task_group,
    "gather_first": lambda commit: asyncio.gather(commit(), asyncio.sleep(600)),
    "gather_last": lambda commit: asyncio.gather(asyncio.sleep(600), commit(), commit()),
    "gather_exceptions": lambda commit: asyncio.gather(commit(), return_exceptions=True),
    "wait_for": lambda commit: asyncio.wait_for(commit(), 600),
}


def run_until_timeout(node: ScriptedNode, function: Commit, timeout_form: str) -> None:
    """The timeout expires once `node` has received a commit."""

    async def expire_timeout() -> None:
        await asyncio.to_thread(node.wait_for_request, "commit")
        loop = asyncio.get_running_loop()
        read_time = loop.time
        loop.time = lambda: read_time() + 100  # type: ignore[method-assign]

    async def run_function() -> None:
        expiry = asyncio.create_task(expire_timeout())
        if timeout_form == "wait_for":
            await asyncio.wait_for(function(), 100)
        else:
            async with asyncio.timeout(100):
                await function()
        await expiry

    node.scripts["commit"] = "SILENCE"
    asyncio.run(run_function())


@pytest.mark.parametrize("timeout_form", ["timeout", "wait_for"])
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("inner_form", FORMS)
@pytest.mark.parametrize("closes_client", [False, True])
def test_timeout_reports_uncertain_outcome(
    node: ScriptedNode, form: str, inner_form: str, timeout_form: str, closes_client: bool
) -> None:
    client = aio.connect(node.address)

    async def run_form() -> None:
        async with client if closes_client else contextlib.nullcontext():
            await FORMS[form](lambda: FORMS[inner_form](lambda: client.get_database("acme").new_commit().commit()))

    # A task group wraps the error if it reaches a task before that task's cancellation does.
    raises_in_group = pytest.RaisesGroup(varve.UncertainOutcomeError, allow_unwrapped=True, flatten_subgroups=True)
    with raises_in_group if "task_group" in (form, inner_form) else pytest.raises(varve.UncertainOutcomeError):
        run_until_timeout(node, run_form, timeout_form)
    asyncio.run(client.close())


def test_timeout_is_ordinary_after_caller_handled_the_outcome(node: ScriptedNode) -> None:
    async def handle_outcome() -> None:
        async with aio.connect(node.address) as client:
            with contextlib.suppress(varve.UncertainOutcomeError):
                await client.get_database("acme").new_commit().commit()
            await asyncio.sleep(600)

    with pytest.raises(TimeoutError):
        run_until_timeout(node, handle_outcome, "timeout")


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
