"""Upserts, replacements, deletes, schema changes, history and tags."""

import asyncio
import contextlib
import dataclasses
import datetime as dt
import os
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve
from varve._job import Job
from varve.v1.service_pb2 import Request, Response


def read_rows(database: varve.Database) -> list[tuple[object, ...]]:
    return [tuple(row.values()) for row in database.sql("FROM t ORDER BY ALL").to_arrow().to_pylist()]


def test_replace_renews_its_lease_during_a_long_scan(database: varve.Database, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("varve._table_job._LEASE_MS", 5000)
    table = database.get_table("t")
    table.append({"delay_ms": [8000], "payload": [b"old"]})
    # So many bytes are staged before the scan.
    rows = {"delay_ms": [0] * 6000, "payload": [random.Random(index).randbytes(1000) for index in range(6000)]}
    table.replace(rows, where="sleep_ms(delay_ms) IS NULL")
    assert database.sql("SELECT count(*), max(delay_ms) FROM t").to_arrow().to_pylist() == [
        {"count_star()": 6000, "max(delay_ms)": 0}
    ]


def create_rows(ids: range | list[int], value: int) -> pa.Table:
    return pa.table({"id": pa.array(ids, pa.int64()), "value": pa.array([value] * len(ids), pa.int64())})


def create_large_rows(ids: range) -> pa.Table:
    generator = random.Random(ids.start)
    return pa.table({"id": ids, "payload": [generator.randbytes(1000) for _ in ids]})


def run_before_commit(monkeypatch: pytest.MonkeyPatch, action: Callable[[], object]) -> list[Request]:
    """Runs `action` before the next commit of a change is sent. The result gets that run's commits."""
    send_attempt = Job.send_attempt
    jobs: list[Job] = []
    commits: list[Request] = []

    async def send_after_action(job: Job, request: Request) -> Response:
        if not jobs:
            jobs.append(job)
            await asyncio.to_thread(action)
        if job is jobs[0]:
            commits.append(request)
        return await send_attempt(job, request)

    monkeypatch.setattr(Job, "send_attempt", send_after_action)
    return commits


def test_matches_a_model(database: varve.Database, cluster: LocalCluster) -> None:
    generator = random.Random(1)
    table = database.get_table("t")
    model: list[tuple[int, int]] = []
    replica: Counter[tuple[object, ...]] = Counter()
    replica_version = 0
    for step in range(40):
        ids = generator.sample(range(6000), generator.choice([1, 20, 3000]))
        start = generator.randrange(6000)
        predicate = f"id BETWEEN {start} AND {start + 900} AND id % 3 <> 0"
        kept = [row for row in model if not (start <= row[0] <= start + 900 and row[0] % 3)]
        match generator.choice(["upsert", "upsert", "replace", "delete"]) if step else "upsert":
            case "upsert":
                keys = set(ids)
                kept = [row for row in model if row[0] not in keys]
                result = table.upsert(create_rows(ids, step), key=["id"])
            case "replace":
                result = table.replace(create_rows(ids, step), predicate)
            case _:
                result, ids = table.delete(predicate), []
        assert result.deleted_row_count == len(model) - len(kept)
        model = sorted(kept + [(row_id, step) for row_id in ids])
        assert read_rows(database) == model
        if step % 4 == 3:
            changes = table.read_changes(replica_version)
            for change, version, *row in zip(*changes.to_arrow().to_pydict().values(), strict=True):
                assert replica_version < version <= changes.version
                replica[tuple(row)] += 1 if change == "insert" else -1
                assert replica[tuple(row)] >= 0
            replica_version = changes.version
            assert sorted(replica.elements()) == model
        if step % 15 == 14:
            cluster.run_command("compact", database.name)


def test_replays_each_change(database: varve.Database) -> None:
    table = database.get_table("t")
    table.append(create_rows(range(10), 0))
    changes: list[Callable[[str], varve.CommitResult]] = [
        lambda key: table.upsert(create_rows([1, 20], 1), ["ID"], idempotency_key=key),
        lambda key: table.replace(create_rows([30], 2), "id BETWEEN 2 AND 4", idempotency_key=key),
        lambda key: table.delete("value = 0 AND id > 0", idempotency_key=key, offsets={"topic": (0, 5)}),
        lambda key: table.delete("id = 99", idempotency_key=key),
        lambda key: table.add_column("note", "int4", idempotency_key=key),
        lambda key: table.widen_column("note", "decimal(20, 2)", idempotency_key=key),
        lambda key: table.rename_column("note", "price", idempotency_key=key),
        lambda key: table.set_sort_key(["id"], idempotency_key=key),
        lambda key: table.drop_column("value", idempotency_key=key),
    ]
    results = [change(f"job-{index}") for index, change in enumerate(changes)]
    assert [result.version for result in results] == [2, 3, 4, 4, 5, 6, 7, 8, 9]
    assert [getattr(result, "deleted_row_count", None) for result in results[:4]] == [1, 3, 5, 0]
    table.append({"id": [99]})

    for index, change in enumerate(changes):
        assert change(f"job-{index}") == dataclasses.replace(results[index], replayed=True)
    with pytest.raises(varve.AlreadyCommittedError):
        table.delete("id = 0", idempotency_key="job-2")
    assert read_rows(database) == [(0, None), (1, None), (20, None), (30, None), (99, None)]
    assert database.get_snapshot().get_schema("t").field("price").type == pa.decimal128(20, 2)
    assert database.get_offset("topic") == 5


def test_refuses_invalid_changes(database: varve.Database) -> None:
    table = database.get_table("t")
    with pytest.raises(varve.NotFoundError):
        table.delete("true")
    table.append(create_rows(range(3), 7))
    refusals: list[tuple[Callable[[], object], type[Exception], str]] = [
        (lambda: table.upsert(create_rows([1, 1], 0), ["id"]), varve.InvalidRequestError, "equals an earlier row"),
        (lambda: table.upsert({"id": [1, None], "value": [1, 2]}, ["id"]), varve.InvalidRequestError, "has a null"),
        (lambda: table.upsert({"id": [1]}, ["id"]), varve.InvalidRequestError, "lacks column 'value'"),
        (lambda: table.upsert({"id": [1]}, ["other"], idempotency_key="key"), ValueError, "key is"),
        (lambda: table.upsert({"id": [1]}, []), ValueError, "key is"),
        (lambda: table.delete("other = 1", idempotency_key="key"), duckdb.BinderException, "other"),
        (lambda: table.delete("id IN (SELECT 1)"), duckdb.BinderException, "subquery"),
        (lambda: table.replace({"other": [1]}, "true"), varve.InvalidRequestError, "other"),
        (lambda: table.add_column("ID", "DATE"), varve.InvalidRequestError, "already exists"),
        (lambda: table.add_column("day", "date; SELECT 1"), ValueError, "not an SQL type"),
        (lambda: table.widen_column("id", "INTEGER"), varve.InvalidRequestError, "Cannot widen"),
    ]
    for change, error_type, message in refusals:
        with pytest.raises(error_type, match=message):
            change()
    assert database.get_snapshot().version == 1


def test_concurrent_upserts_leave_one_row_for_each_key(database: varve.Database) -> None:
    def upsert_rows(writer: int) -> int:
        table = database.get_table("t")
        frames = (create_rows(random.Random(10 * writer + n).sample(range(40), 10), writer) for n in range(5))
        return sum(10 - table.upsert(frame, ["id"]).deleted_row_count for frame in frames)

    with ThreadPoolExecutor(6) as pool:
        added_row_count = sum(pool.map(upsert_rows, range(6)))
    ids = [row[0] for row in read_rows(database)]
    assert len(ids) == len(set(ids)) == added_row_count


@pytest.mark.parametrize("conflict", ["compaction", "upsert", "rename"])
def test_staged_replacement_tries_again(
    database: varve.Database, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, conflict: str
) -> None:
    table = database.get_table("t")
    table.append(create_large_rows(range(8192)))
    table.append(create_large_rows(range(10_000, 10_002)))
    table.append(create_large_rows(range(11_000, 11_002)))
    other = database.get_table("t")
    actions: dict[str, Callable[[], object]] = {
        "compaction": lambda: cluster.run_command("compact", database.name),
        "upsert": lambda: other.upsert({"id": [1], "payload": [b"new"]}, ["id"]),
        "rename": lambda: other.rename_column("payload", "data"),
    }
    commits = run_before_commit(monkeypatch, actions[conflict])

    result = table.replace(create_large_rows(range(20_000, 20_003)), "id % 1000 = 0")

    assert result.deleted_row_count == 11
    first, second = (request.commit.transaction.id for request in commits)
    assert first
    assert (first == second) == (conflict == "compaction")
    rows = read_rows(database)
    assert [row[0] for row in rows] == [*(n for n in range(8192) if n % 1000), 10_001, 11_001, *range(20_000, 20_003)]
    assert (rows[0][1] == b"new") == (conflict == "upsert")
    assert cluster.run_command("transaction", "list", database.name)["transactions"] == []


@pytest.mark.parametrize("row_count", [3000, 8192])
def test_delete_commits_at_once_beside_an_upsert(
    database: varve.Database, monkeypatch: pytest.MonkeyPatch, row_count: int
) -> None:
    table, other = database.get_table("t"), database.get_table("t")
    table.append(create_large_rows(range(row_count)))
    table.append(create_large_rows(range(10_000, 10_005)))
    other.upsert({"id": [2], "payload": [b"new"]}, ["id"])
    upserted_ids = [1, 1001, row_count - 1, 10_003]
    commits = run_before_commit(monkeypatch, lambda: other.upsert({"id": upserted_ids, "payload": 4 * [b"new"]}, "id"))

    table.delete("id % 1000 = 0")

    assert sum(bool(request.commit.changes[0].removed_block_ids) for request in commits) == 1
    rows = read_rows(database)
    assert [row[0] for row in rows] == [n for n in [*range(row_count), *range(10_000, 10_005)] if n % 1000]
    assert [row[0] for row in rows if row[1] == b"new"] == sorted([2, *upserted_ids])


def test_scattered_upserts_merge_their_earlier_blocks(database: varve.Database) -> None:
    table = database.get_table("t")
    table.append(pa.table({"id": range(30_000), "value": 30_000 * [0], "padding": 30_000 * [bytes(1000)]}))
    block_count = len(list(database.get_snapshot().list_blocks("t")))
    expected = dict.fromkeys(range(30_000), 0)
    for value in range(1, 12):
        ids = [value % 2, 29_000 + value]
        version = table.upsert({"id": ids, "value": 2 * [value], "padding": 2 * [b""]}, ["id"]).version

        changes = table.read_changes(version - 1).to_arrow().select(["_change", "id", "value"]).to_pylist()
        assert sorted(tuple(row.values()) for row in changes) == [
            *(("delete", n, expected[n]) for n in ids),
            *(("insert", n, value) for n in ids),
        ]
        assert len(list(database.get_snapshot().list_blocks("t"))) <= block_count + 3
        expected.update(dict.fromkeys(ids, value))
    assert [row[:2] for row in read_rows(database)] == list(expected.items())


def test_order_column_keeps_the_newest_rows(database: varve.Database, monkeypatch: pytest.MonkeyPatch) -> None:
    table, other = database.get_table("t"), database.get_table("t")
    first = table.upsert({"id": [1, 2, 2, 3, 4], "value": [5, 5, 4, 5, 5]}, ["id"], order_column="VALUE")
    run_before_commit(monkeypatch, lambda: other.upsert({"id": [4], "value": [9]}, ["id"], order_column="value"))
    rows = {"id": [1, 2, 3, 3, 4, 5], "value": [4, 5, 7, 6, 8, 0]}

    result = table.upsert(rows, ["id"], order_column="value", idempotency_key="key")

    assert (first.skipped_row_count, result.deleted_row_count, result.skipped_row_count) == (1, 2, 3)
    assert read_rows(database) == [(1, 5), (2, 5), (3, 7), (4, 9), (5, 0)]
    replay = table.upsert(rows, ["id"], order_column="value", idempotency_key="key")
    assert replay == dataclasses.replace(result, replayed=True)
    assert table.upsert({"id": [1], "value": [0]}, ["id"], order_column="value").skipped_row_count == 1
    assert table.upsert({"id": [1], "value": [0]}, ["id"], order_column="id").deleted_row_count == 1
    with pytest.raises(varve.InvalidRequestError, match="null in the order column"):
        table.upsert({"id": [1], "value": [None]}, ["id"], order_column="value")
    with pytest.raises(ValueError, match="order_column is"):
        table.upsert({"id": [1], "value": [1]}, ["id"], order_column="other")


def test_delete_refuses_swapped_columns(database: varve.Database, monkeypatch: pytest.MonkeyPatch) -> None:
    table = database.get_table("t")
    table.append({"id": [1, 2], "value": [2, 1]})
    renames = [("id", "temporary"), ("value", "id"), ("temporary", "value")]
    run_before_commit(monkeypatch, lambda: [database.get_table("t").rename_column(*names) for names in renames])
    with pytest.raises(varve.SchemaChangedError):
        database.get_table("t").delete("id = 1")
    assert len(read_rows(database)) == 2


def test_history_and_tags_with_asyncio(database: varve.Database, cluster: LocalCluster) -> None:
    async def change_database() -> list[varve.VersionInfo]:
        async with varve.aio.connect(cluster.endpoints) as client:
            same = client.get_database(database.name)
            await same.get_table("t").upsert(create_rows([1, 2], 0), ["id"], idempotency_key="load", message="Load")
            await same.create_tag("loaded", 1, request_id=client.generate_request_id())
            with pytest.raises(TypeError, match="needs an identity"):
                await same.get_table("t").delete("id = 1")
            await same.get_table("t").delete("id = 1", idempotency_key="delete")
            await same.restore(1, expected_version=2, idempotency_key="undo")
            return [version async for version in same.list_history(min_version=1)]

    history = asyncio.run(change_database())

    assert [(entry.version, entry.idempotency_key, entry.tables, entry.restored_version) for entry in history] == [
        (3, "undo", (), 1),
        (2, "delete", ("t",), None),
        (1, "load", ("t",), None),
    ]
    assert [entry.message for entry in database.list_history(min_version=1, max_version=1)] == ["Load"]
    assert (database.list_tables(), read_rows(database)) == (["t"], [(1, 0), (2, 0)])
    [tag] = database.list_tags()
    assert (tag.name, tag.version) == ("loaded", 1)
    with pytest.raises(varve.VersionConflictError):
        database.delete_tag("loaded", tag_id=tag.id + 1)
    assert database.delete_tag("loaded").version == 1
    with pytest.raises(varve.NotFoundError):
        database.delete_tag("loaded")


def test_restore_of_a_table_keeps_the_others(database: varve.Database, cluster: LocalCluster) -> None:
    for value in (1, 2):
        for name in ("orders", "payments"):
            database.get_table(name).append({"id": [value]})
    for name in ("orders/0", "payments/0"):
        cluster.run_command("offset", "set", database.name, name, "7")
    with pytest.raises(varve.OffsetConflictError, match="'orders/0', 'payments/0'"):
        database.restore(2, tables=["orders"])
    with pytest.raises(varve.InvalidRequestError, match="names no table"):
        database.restore(2, tables=[])
    with pytest.raises(TypeError, match="not a str"):
        database.restore(2, tables="orders")
    with pytest.raises(ValueError, match="require tables"):
        database.restore(2, keep_offsets=["*"])

    database.restore(2, tables=["orders"], restore_offsets=["orders/*"], keep_offsets=["*"])

    query = "SELECT (SELECT sum(id) FROM orders)::INT AS orders, (SELECT sum(id) FROM payments)::INT AS payments"
    assert database.sql(query).to_arrow().to_pylist() == [{"orders": 1, "payments": 3}]
    assert (database.get_offset("orders/0"), database.get_offset("payments/0")) == (0, 7)
    [entry] = database.list_history(min_version=7)
    assert (entry.tables, entry.restored_version) == (("orders",), 2)


def test_thread_works_after_the_main_thread_has_ended(database: varve.Database, cluster: LocalCluster) -> None:
    database.get_table("t").append(create_large_rows(range(1000)))
    program = f"""
import threading, varve, varve._predicate, varve._sql
database = varve.connect("{cluster.endpoints}").get_database("{database.name}")
def change_rows():
    threading.main_thread().join()
    database.get_table("t").replace({{"id": [7]}}, "id < 10")
    print([len(database.sql("FROM t").to_arrow()) for _ in range(3)])
threading.Thread(target=change_rows).start()
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    output = subprocess.run([sys.executable, "-c", program], env=environment, stdout=subprocess.PIPE, check=True).stdout
    assert output == b"[991, 991, 991]\n"


def test_reads_changed_rows(database: varve.Database, cluster: LocalCluster) -> None:
    table = database.get_table("t")
    table.append(create_rows([1, 2, 3], 0))
    table.upsert(create_rows([2], 5), ["id"])
    table.delete("id = 3")
    table.add_column("note", "VARCHAR")
    database.set_hold("consumer", 1, dt.timedelta(hours=1))
    cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")

    changes = table.read_changes(1, 4)

    assert changes.to_arrow().schema.names == ["_change", "_version", "id", "value", "note"]
    rows = [tuple(row.values()) for row in changes.to_arrow().to_pylist()]
    assert rows == [("delete", 2, 2, 0, None), ("insert", 2, 2, 5, None), ("delete", 3, 3, 0, None)]
    assert len(table.read_changes(4).to_arrow()) == 0
    assert [(hold.name, hold.version) for hold in database.list_holds()] == [("consumer", 1)]
    version = database.restore(2).version
    with pytest.raises(varve.InvalidRequestError, match=f"Version {version} restored"):
        table.read_changes(3)
    database.delete_hold("consumer")
    cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")
    with pytest.raises(varve.VersionExpiredError):
        table.read_changes(1)


def test_reads_changes_of_many_versions(database: varve.Database) -> None:
    for future in [database.new_commit().add_block("other", b"x").commit_async() for _ in range(2100)]:
        future.result()
    table = database.get_table("t")
    table.append(create_rows([0], 0))
    for future in [table.append_async(create_rows([index], 0)) for index in range(1, 2000)]:
        future.result()
    changes = table.read_changes(0).to_arrow()
    assert changes["_version"].to_pylist() == list(range(2101, 4101))
    assert sorted(changes["id"].to_pylist()) == list(range(2000))


def test_all_attempts_of_a_delete_have_one_time(database: varve.Database, monkeypatch: pytest.MonkeyPatch) -> None:
    table = database.get_table("t")
    table.append({"id": [1, 2], "expires": [dt.datetime(2000, 1, 1, tzinfo=dt.UTC)] * 2})

    def conflict_with_delete() -> None:
        table.append({"id": [3], "expires": [dt.datetime.now(dt.UTC)]})
        table.delete("id = 1")

    commits = run_before_commit(monkeypatch, conflict_with_delete)
    assert table.delete("expires <= now()").deleted_row_count == 1
    assert len(commits) == 2
    assert database.sql("SELECT id FROM t").to_arrow().to_pydict() == {"id": [3]}


def test_delete_of_no_row_with_a_message_makes_no_version(database: varve.Database) -> None:
    version = database.get_table("t").append(create_rows([1], 0)).version
    assert database.get_table("t").delete("id = 2", message="Purge").version == version
    assert database.get_snapshot().version == version


@pytest.mark.parametrize("name", ["_change", "_VERSION"])
def test_refuses_changes_of_table_with_their_column_name(database: varve.Database, name: str) -> None:
    database.get_table("t").append({name: ["insert"]})
    with pytest.raises(varve.InvalidRequestError, match=f"column '{name}'"):
        database.get_table("t").read_changes(0)


def test_refuses_predicate_that_duckdb_would_evaluate_unlike_the_command(database: varve.Database) -> None:
    table = database.get_table("t")
    bits = pa.field("bits", pa.string(), metadata={"varve.type": "BIT"})
    table.append(pa.table([[0], ["101"]], pa.schema([("time", pa.timestamp("ns", "UTC")), bits])))

    for predicate in ("time = '1970-01-01 00:00:00.000000500Z'", "bits <= '1'", "least(bits, '1') = '101'"):
        with contextlib.suppress(ValueError):
            table.delete(predicate)
        assert len(database.get_snapshot().read_table("t").to_arrow()) == 1, predicate
    assert table.delete("time = '1970-01-01 00:00:00Z' AND bit_count(bits) > 1").deleted_row_count == 1
