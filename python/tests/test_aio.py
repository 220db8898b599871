import asyncio
import inspect
import threading

import grpc
import pytest
from local_cluster import LocalCluster

import varve
from varve import aio


@pytest.mark.parametrize("name", [name for name in aio.__all__ if name != "connect"])
def test_has_the_calls_of_the_blocking_interface(name: str) -> None:
    def list_calls(module: object) -> dict[str, object]:
        methods = inspect.getmembers(getattr(module, name), inspect.isfunction)
        return {
            name: inspect.signature(method).parameters
            for name, method in methods
            if not name.startswith("_") and not name.endswith("_async")
        }

    assert list_calls(aio) == list_calls(varve)


def test_writes_and_reads_beside_the_grpc_channel_of_the_application(
    cluster: LocalCluster, caplog: pytest.LogCaptureFixture
) -> None:
    async def run_calls() -> None:
        async with (
            aio.connect(cluster.endpoints) as client,
            grpc.aio.insecure_channel(cluster.endpoints.split(",")[0]) as channel,
        ):
            await channel.channel_ready()
            await client.create_database("asyncio", request_id=varve.generate_request_id())
            database = client.get_database("asyncio")
            events = database.get_table("events")
            results = await asyncio.gather(
                *(events.append({"id": [index]}, idempotency_key=f"row-{index}") for index in range(200))
            )
            await database.new_commit(idempotency_key="job").add_block("notes", b"one").commit()
            with pytest.raises(varve.OffsetConflictError):
                await events.append({"id": [0]}, offsets={"orders": (1, 2)})

            snapshot = await database.get_snapshot()
            assert sorted(result.version for result in results) == list(range(1, 201))
            assert sum([len(batch) async for batch in snapshot.scan_table("events")]) == 200
            assert (await database.sql("SELECT max(id) AS id FROM events")).to_arrow()["id"].to_pylist() == [199]
            blocks = [await snapshot.read_block("notes", block.id) async for block in snapshot.list_blocks("notes")]
            assert blocks == [b"one"]
            assert (await database.resolve(idempotency_key="job")).state is varve.OutcomeState.COMMITTED

    asyncio.run(run_calls())
    assert caplog.records == []


def test_cancellation_interrupts_query(database: varve.Database, cluster: LocalCluster) -> None:
    async def run_query() -> None:
        async with aio.connect(cluster.endpoints) as client, asyncio.timeout(1):
            await client.get_database(database.name).sql("SELECT sum(hash(range)) FROM range(1e15::BIGINT)")

    # asyncio.run waits for the query's thread.
    with pytest.raises(TimeoutError):
        asyncio.run(run_query())


def test_wrapped_futures_work_with_the_combinators_of_asyncio(database: varve.Database) -> None:
    def start_commit() -> asyncio.Future[varve.CommitResult]:
        return asyncio.wrap_future(database.new_commit().add_block("notes", b"a").commit_async())

    async def run_calls() -> list[varve.CommitResult]:
        done, _ = await asyncio.wait([start_commit()])
        return [
            *(future.result() for future in done),
            *await asyncio.gather(start_commit(), start_commit()),
            *[await future for future in asyncio.as_completed([start_commit()])],
            await asyncio.wait_for(start_commit(), 60),
            await asyncio.shield(start_commit()),
            await start_commit(),
        ]

    assert sorted(result.version for result in asyncio.run(run_calls(), debug=True)) == list(range(1, 8))


def test_callback_runs_while_the_event_loop_of_its_thread_is_blocked(database: varve.Database) -> None:
    async def run_calls() -> bool:
        completion = threading.Event()
        database.new_commit().commit_async().add_done_callback(lambda _: completion.set())
        return completion.wait(60)

    assert asyncio.run(run_calls())
