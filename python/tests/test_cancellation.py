"""A cancellation stops the sends and propagates, and the caller's identity then gives the exact outcome."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Any

import anyio
import pyarrow as pa
import pytest
from local_cluster import LocalCluster
from scripted_node import ScriptedNode

import varve
from varve import aio
from varve._job import Job
from varve._router import Router
from varve.v1.service_pb2 import Request

Step = Callable[[], Awaitable[object]]


async def run_with_cleanup(step: Step) -> None:
    try:
        await step()
    finally:
        await asyncio.sleep(0.01)


async def run_in_task_groups(step: Step, depth: int = 3) -> None:
    async with asyncio.TaskGroup() as group:
        group.create_task(run_with_cleanup(step) if depth == 1 else run_in_task_groups(step, depth - 1))


async def run_in_anyio_group(step: Step) -> None:
    async with anyio.create_task_group() as group:
        group.start_soon(run_with_cleanup, step)


FORMS: dict[str, Callable[[Step], Awaitable[object]]] = {
    "direct": lambda step: step(),
    "cleanup": run_with_cleanup,
    "task_groups": run_in_task_groups,
    "anyio_group": run_in_anyio_group,
    "gather_first": lambda step: asyncio.gather(step(), asyncio.sleep(600)),
    "gather_last": lambda step: asyncio.gather(asyncio.sleep(600), step(), step()),
    "gather_exceptions": lambda step: asyncio.gather(step(), return_exceptions=True),
    "wait_for": lambda step: asyncio.wait_for(step(), 600),
}
TIMEOUT_FORMS = ["timeout", "wait_for", "fail_after"]


async def run_until_timeout(step: Step, timeout_form: str, trigger: Awaitable[object]) -> type[BaseException]:
    """Expires a timeout around `step` once `trigger` completes, and returns the type of the exception."""

    async def advance_loop_time() -> None:
        await trigger
        loop = asyncio.get_running_loop()
        read_time = loop.time
        loop.time = lambda: read_time() + 100  # type: ignore[method-assign]

    async def run_step() -> None:
        if timeout_form == "wait_for":
            await asyncio.wait_for(step(), 100)
        elif timeout_form == "fail_after":
            with anyio.fail_after(100):
                await step()
        else:
            async with asyncio.timeout(100):
                await step()

    expiry = asyncio.create_task(advance_loop_time())
    # AnyIO does not recognize its own cancellation after some forms of gather.
    with pytest.raises((TimeoutError, asyncio.CancelledError)) as raised:
        await run_step()
    await expiry
    return raised.type


@pytest.mark.parametrize(
    "mutate",
    [
        lambda client: client.create_database("acme"),
        lambda client: client.drop_database("acme"),
        lambda client: client.get_database("acme").get_table("events").append({"id": [1]}),
        lambda client: client.get_database("acme").get_table("events").append({"id": [1]}, offsets={}, timeout=5),
        lambda client: client.get_database("acme").new_commit().commit(),
        lambda client: client.get_database("acme").new_commit().expect_version(3).commit(),
        lambda client: client.get_database("acme").new_commit().reset_offset("orders", 3, 3).commit(),
    ],
)
def test_mutation_without_identity_sends_nothing(
    node: ScriptedNode, mutate: Callable[[aio.Client], Awaitable[object]]
) -> None:
    async def run_mutation() -> None:
        async with aio.connect(node.address) as client:
            await mutate(client)

    with pytest.raises(TypeError, match="needs an identity"):
        asyncio.run(run_mutation())
    assert not node.requests


def test_finished_call_is_a_cancellation_point(node: ScriptedNode) -> None:
    async def close_twice() -> bool:
        client = aio.connect(node.address)
        await client.close()
        with anyio.CancelScope() as scope:
            scope.cancel()
            await client.close()
        return scope.cancelled_caught

    assert asyncio.run(close_twice())


@pytest.mark.parametrize("timeout_form", TIMEOUT_FORMS)
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("inner_form", FORMS)
@pytest.mark.parametrize("closes_client", [False, True])
def test_timeout_propagates_as_from_sleep_and_stops_sends(
    node: ScriptedNode, form: str, inner_form: str, timeout_form: str, closes_client: bool
) -> None:
    # The node refuses forever, and the client would re-send for an hour. Its close waits for every call.
    node.scripts["commit"] = "NOT_LEADER"
    client, request_id = aio.connect(node.address, timeout=3600), varve.generate_request_id()

    async def run_forms(client: aio.Client, step: Step) -> None:
        async with client if closes_client else contextlib.nullcontext():
            await FORMS[form](lambda: FORMS[inner_form](step))

    async def interrupt_step(client: aio.Client, step: Step, trigger: Awaitable[object]) -> type[BaseException]:
        error_type = await run_until_timeout(lambda: run_forms(client, step), timeout_form, trigger)
        await asyncio.wait_for(client.close(), 60)
        return error_type

    def commit() -> Awaitable[object]:
        return client.get_database("acme").new_commit(request_id=request_id).commit()

    expected = asyncio.run(interrupt_step(aio.connect(node.address), lambda: asyncio.sleep(600), asyncio.sleep(0.01)))
    assert asyncio.run(interrupt_step(client, commit, asyncio.to_thread(node.wait_for_request, "commit"))) is expected
    assert {request.request_id for request in node.requests["commit"]} == {request_id}


@pytest.mark.parametrize("timeout_form", TIMEOUT_FORMS)
@pytest.mark.parametrize("form", FORMS)
def test_repetition_replays_results_that_a_timeout_discarded(
    cluster: LocalCluster, database: varve.Database, form: str, timeout_form: str
) -> None:
    async def run_calls() -> list[varve.CommitResult]:
        has_committed = asyncio.Event()
        async with aio.connect(cluster.endpoints) as client:
            table = client.get_database(database.name).get_table("events")

            async def append_rows() -> list[varve.CommitResult]:
                return await asyncio.gather(*(table.append({"id": [1]}, idempotency_key=key) for key in "ab"))

            async def append_and_sleep() -> None:
                await append_rows()
                has_committed.set()
                await asyncio.sleep(600)

            await run_until_timeout(lambda: FORMS[form](append_and_sleep), timeout_form, has_committed.wait())
            return await append_rows()

    assert [result.replayed for result in asyncio.run(run_calls())] == [True, True]
    assert database.get_snapshot().read_table("events").to_arrow().num_rows == 2


@pytest.mark.parametrize("identity_name", ["idempotency_key", "request_id", "offsets"])
@pytest.mark.parametrize("row_count", [1, 500_000], ids=["inline", "staged"])
@pytest.mark.parametrize("is_request_sent", [False, True])
def test_outcome_is_exact_after_cancellation_at_any_request(
    cluster: LocalCluster,
    database: varve.Database,
    monkeypatch: pytest.MonkeyPatch,
    identity_name: str,
    row_count: int,
    is_request_sent: bool,
) -> None:
    """The n-th request of an append hangs, for every n. The caller then repeats the append, or resolves it first."""
    frame, send_request = pa.table({"id": range(row_count)}), Router.send_request

    async def cancel_append(table: aio.Table, identity: dict[str, Any], request_index: int) -> bool:
        """Returns false if the append needs fewer requests."""
        loop, indexes = asyncio.get_running_loop(), itertools.count()

        async def send_or_hang(router: Router, request: Request, *arguments: Any, **options: bool) -> Any:  # noqa: ANN401
            if next(indexes) != request_index:
                return await send_request(router, request, *arguments, **options)
            if is_request_sent:
                await send_request(router, request, *arguments, **options)
            loop.call_soon_threadsafe(task.cancel)
            await asyncio.sleep(600)

        with monkeypatch.context() as patch:
            patch.setattr(Router, "send_request", send_or_hang)
            task = asyncio.create_task(table.append(frame, **identity))
            await asyncio.wait([task])
        return task.cancelled() or task.result() is None

    async def run_job(client: aio.Client, name: str, request_index: int, resolves: bool) -> bool:
        handle = client.get_database(database.name)
        values = {"idempotency_key": name, "request_id": varve.generate_request_id(), "offsets": {name: (0, 1)}}
        identity: dict[str, Any] = {identity_name: values[identity_name]}
        is_cancelled = await cancel_append(handle.get_table(name), identity, request_index)
        expected_count = row_count
        if resolves and identity_name != "offsets":
            expected_count *= (await handle.resolve(**identity)).state is varve.OutcomeState.COMMITTED
        else:
            with contextlib.suppress(varve.OffsetConflictError):
                await handle.get_table(name).append(frame, **identity)
        snapshot = await handle.get_snapshot()
        has_table = name in await snapshot.list_tables()
        assert ((await snapshot.read_table(name)).to_arrow().num_rows if has_table else 0) == expected_count
        return is_cancelled

    async def run_jobs() -> int:
        async with aio.connect(cluster.endpoints) as client:
            request_index = 0
            while await run_job(client, f"repeated_{request_index}", request_index, resolves=False):
                await run_job(client, f"resolved_{request_index}", request_index, resolves=True)
                request_index += 1
            return request_index

    assert asyncio.run(run_jobs()) >= 2


@pytest.mark.parametrize("uses_timeout", [False, True])
def test_upsert_that_is_cancelled_during_an_abort_sends_nothing_more(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch, uses_timeout: bool
) -> None:
    """A schema change makes the upsert abort its transaction and start again."""
    table, send_request = database.get_table("users"), Router.send_request
    table.append({"id": [0], "photo": [b""]})
    # These rows are too large for a commit without a transaction.
    generator = random.Random(1)
    frame = {"id": list(range(60)), "photo": [generator.randbytes(100_000) for _ in range(60)]}
    operations: list[str | None] = []

    async def run_upsert() -> None:
        loop, client = asyncio.get_running_loop(), aio.connect(cluster.endpoints)

        async def send_or_hang(router: Router, request: Request, *arguments: Any, **options: bool) -> Any:  # noqa: ANN401
            if router is client._runner.session.router:
                operations.append(request.WhichOneof("operation"))
                if operations.count("commit") == 1 and request.HasField("commit"):
                    await asyncio.to_thread(table.add_column, "note", "VARCHAR")
                elif request.HasField("abort_transaction"):
                    if uses_timeout:
                        timeouts[-1].reschedule(0)
                    else:
                        loop.call_soon_threadsafe(task.cancel)
                    await asyncio.sleep(600)
            return await send_request(router, request, *arguments, **options)

        def record_timeout(delay: float | None) -> asyncio.Timeout:
            timeout = create_timeout(delay)
            if delay is not None and delay > 1000:
                timeouts.append(timeout)
            return timeout

        timeouts: list[asyncio.Timeout] = []
        create_timeout = asyncio.timeout
        monkeypatch.setattr(asyncio, "timeout", record_timeout)
        monkeypatch.setattr(Router, "send_request", send_or_hang)
        users = client.get_database(database.name).get_table("users")
        task = asyncio.create_task(users.upsert(frame, ["id"], idempotency_key="job", timeout=3600))
        with pytest.raises(varve.UncertainOutcomeError if uses_timeout else asyncio.CancelledError):
            await task
        await asyncio.wait_for(client.close(), 30)

    asyncio.run(run_upsert())
    assert operations.index("abort_transaction") == len(operations) - 1
    assert database.get_snapshot().read_table("users").to_arrow().num_rows == 1


@pytest.mark.parametrize("operation", ["list_blocks", "read_rows"])
def test_cancelled_delete_stops_the_reads_of_its_predicate(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch, operation: str
) -> None:
    database.get_table("users").append({"id": [1, 2]})
    send_request = Router.send_request

    async def cancel_delete() -> None:
        loop, client = asyncio.get_running_loop(), aio.connect(cluster.endpoints)

        async def send_or_hang(router: Router, request: Request, *arguments: Any, **options: bool) -> Any:  # noqa: ANN401
            # The listing of one block is the mutation's own read of the schema.
            if request.WhichOneof("operation") == operation and request.list_blocks.limit != 1:
                loop.call_soon_threadsafe(task.cancel)
                await asyncio.sleep(60)
            return await send_request(router, request, *arguments, **options)

        monkeypatch.setattr(Router, "send_request", send_or_hang)
        users = client.get_database(database.name).get_table("users")
        task = asyncio.create_task(users.delete("id = 1", idempotency_key="job"))
        with pytest.raises(asyncio.CancelledError):
            await task
        # It waits for every read that is still pending.
        await asyncio.wait_for(client.close(), 30)

    asyncio.run(cancel_delete())


def test_close_waits_for_pending_delete(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch
) -> None:
    database.get_table("users").append({"id": [1, 2]})
    client, begin_run = aio.connect(cluster.endpoints), Job.begin_run
    closures: list[Future[None]] = []

    async def close_and_begin(job: Job) -> None:
        closures.append(await asyncio.to_thread(client._runner.session.start_close))
        await begin_run(job)

    monkeypatch.setattr(Job, "begin_run", close_and_begin)
    delete = client.get_database(database.name).get_table("users").delete("id = 1", idempotency_key="job")
    assert asyncio.run(delete).deleted_row_count == 1
    closures[0].result(60)


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="asyncio decides the exception of its own timeout")
def test_timeout_around_keyed_mutation_reports_its_outcome(node: ScriptedNode) -> None:
    node.scripts["commit"] = "SILENCE"

    async def commit_until_timeout() -> None:
        async with aio.connect(node.address) as client, asyncio.timeout(0.2):
            await client.get_database("acme").new_commit(idempotency_key="job").commit()

    with pytest.raises(varve.UncertainOutcomeError):
        asyncio.run(commit_until_timeout())


def test_timeout_argument_raises_uncertain_outcome(node: ScriptedNode) -> None:
    node.scripts.update(commit="SILENCE", create_database="SILENCE", get_snapshot="SILENCE")
    request_id = varve.generate_request_id()

    async def run_calls() -> tuple[object, ...]:
        async with aio.connect(node.address, timeout=3600) as client:
            database = client.get_database("acme")
            return await asyncio.gather(
                client.create_database("acme", request_id=request_id, timeout=0.2),
                database.new_commit(request_id=request_id).commit(timeout=0.2),
                database.get_table("events").append({"id": [1]}, request_id=request_id, timeout=0.2),
                return_exceptions=True,
            )

    for error in asyncio.run(run_calls()):
        assert isinstance(error, varve.UncertainOutcomeError)
        assert (error.code, error.request_id) == ("TIMEOUT", request_id)


def test_timeout_argument_before_any_attempt_is_a_plain_error(node: ScriptedNode) -> None:
    node.scripts["get_snapshot"] = "SILENCE"
    with varve.connect(node.address, timeout=3600) as client, pytest.raises(varve.UnavailableError):
        client.get_database("acme").get_table("events").append({"id": [1]}, timeout=0.2)
    assert node.requests["commit_rows"] == []


def test_timeout_argument_covers_the_wait_for_memory(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    node.scripts["commit"] = "SILENCE"
    monkeypatch.setattr("varve._session._MAX_PENDING_BYTES", 1)
    with varve.connect(node.address, timeout=3600) as client:
        pending = client.get_database("acme").new_commit().commit_async()
        node.wait_for_request("commit")
        with pytest.raises(varve.UnavailableError):
            client.get_database("acme").new_commit().commit(timeout=0.2)
        pending.cancel()
    assert {request.request_id for request in node.requests["commit"]} == {pending.request_id}


@pytest.mark.parametrize("timeout_form", TIMEOUT_FORMS)
@pytest.mark.parametrize("form", ["direct", "gather_first", "wait_for"])
def test_wrapped_future_names_its_request_after_a_timeout(node: ScriptedNode, form: str, timeout_form: str) -> None:
    node.scripts["commit"] = "SILENCE"
    with varve.connect(node.address, timeout=3600) as client:
        future = client.get_database("acme").new_commit().commit_async()
        trigger = asyncio.to_thread(node.wait_for_request, "commit")
        asyncio.run(run_until_timeout(lambda: FORMS[form](lambda: asyncio.wrap_future(future)), timeout_form, trigger))
        error = future.exception(60)
    assert isinstance(error, varve.UncertainOutcomeError)
    assert future.request_id == error.request_id == node.requests["commit"][0].request_id
