import asyncio
import datetime as dt
import itertools
import math
import random
import uuid
from decimal import Decimal
from typing import Any

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve
from varve._append import Append
from varve._fingerprint import compute_fingerprint
from varve.v1.commit_pb2 import TransactionHandle


def read_events(database: varve.Database) -> pa.Table:
    return database.get_snapshot().read_table("events").to_arrow()


def create_large_table() -> pa.Table:
    generator = random.Random(1)
    return pa.table({"id": range(100_000), "payload": [generator.randbytes(100) for _ in range(100_000)]})


def test_replays_equal_rows_from_any_library(database: varve.Database) -> None:
    values = {"id": [1, 2], "city": ["Oslo", None]}
    events = database.get_table("events")
    sliced = pa.table({"id": [0, 1, 2, 3], "city": ["a", "Oslo", None, "b"]}).slice(1, 2)
    frames = [pa.table(values), pa.record_batch(values), pd.DataFrame(values), pl.DataFrame(values), sliced]

    results = [events.append(frame, idempotency_key="job") for frame in frames]

    assert [(result.version, result.replayed) for result in results] == [(1, False)] + 4 * [(1, True)]
    with pytest.raises(varve.AlreadyCommittedError):
        events.append({"id": [1, 3], "city": ["Oslo", None]}, idempotency_key="job")
    rows = database.sql("SELECT * FROM Events")
    assert rows.to_arrow().to_pydict() == rows.to_polars().to_dict(as_series=False) == values
    pd.testing.assert_frame_equal(rows.to_pandas(), pd.DataFrame(values))


def test_keeps_values_of_every_type(database: varve.Database, cluster: LocalCluster) -> None:
    instant = dt.datetime(2027, 1, 8, 1, 2, 3, 4, dt.UTC)
    columns = [
        (True, pa.bool_()),
        (2**64 - 1, pa.uint64()),
        (0.5, pa.float32()),
        (Decimal("1.25"), pa.decimal128(20, 2)),
        ("é", pa.large_string()),
        ("a string of more than 12 bytes", pa.string_view()),
        ("red", pa.dictionary(pa.int8(), pa.string())),
        (b"ab", pa.binary(2)),
        (instant.date(), pa.date64()),
        (dt.time(1, 2, 3), pa.time32("s")),
        (instant, pa.timestamp("us", "Europe/Oslo")),
        ([1, None], pa.large_list(pa.int64())),
        ([None], pa.list_(pa.null())),
        ([1.0, 2.0], pa.list_(pa.float32(), 2)),
        ({"a": ["x"]}, pa.struct({"a": pa.list_(pa.large_string())})),
        ([("k", 1)], pa.map_(pa.string(), pa.int32())),
        (uuid.UUID(int=7).bytes, pa.uuid()),
        ('{"a": 1}', pa.json_()),
        (None, pa.null()),
    ]
    rows = pa.table({f"c{index}": pa.array([value, None], type_) for index, (value, type_) in enumerate(columns)})

    database.get_table("events").append(rows)
    database.get_table("events").append(read_events(database))

    assert read_events(database).to_pylist() == 2 * rows.to_pylist()
    assert database.sql("SELECT * FROM events").to_arrow()["c10"][0].as_py() == instant
    assert cluster.run_command("sql", database.name, "SELECT count(c14) AS n FROM events")["rows"] == [[2]]


def test_converts_pandas_index_and_nullable_integers(database: varve.Database) -> None:
    frame = pd.DataFrame({"total": pd.array([2**60 + 1, None], "Int64")}, pd.Index(["a", "b"], name="key"))
    database.get_table("events").append(frame)

    result = database.sql("SELECT * FROM events").to_pandas()

    assert (list(result["key"]), result["total"][0]) == (["a", "b"], 2**60 + 1)


def test_converts_only_exact_values(database: varve.Database) -> None:
    events = database.get_table("events")
    events.append(pa.schema({"small": pa.int8(), "real": pa.float32(), "time": pa.timestamp("s")}).empty_table())
    events.append({"time": [dt.datetime(2027, 1, 8)], "SMALL": [127.0], "real": [3]})

    for column, value in [
        ("small", 128),
        ("small", 0.5),
        ("small", math.nan),
        ("small", "x"),
        ("small", [1]),
        ("real", 0.1),
        ("real", 2**24 + 1),
        ("time", dt.datetime(2027, 1, 8, microsecond=1)),
        ("time", dt.datetime(2027, 1, 8, tzinfo=dt.UTC)),
        ("absent", 1),
    ]:
        with pytest.raises(varve.InvalidRequestError, match=f"column '{column}'"):
            events.append({column: [value]}, idempotency_key="job")

    assert read_events(database).to_pylist() == [{"small": 127, "real": 3.0, "time": dt.datetime(2027, 1, 8)}]
    assert not events.append({"small": [1]}, idempotency_key="job").replayed


def test_follows_schema_changes(database: varve.Database, cluster: LocalCluster) -> None:
    events = database.get_table("events")
    for value in (1, 2):
        events.append({"a": pa.array([value], pa.int8())})
    cluster.run_command("table", "rename-column", database.name, "events", "a", "b")
    cluster.run_command("table", "add-column", database.name, "events", "a=BIGINT")
    with pytest.raises(varve.SchemaChangedError):
        events.append({"a": [3]}, idempotency_key="after the rename")
    events = database.get_table("events")
    events.append({"a": [3]}, idempotency_key="after the rename")
    cluster.run_command("table", "widen-column", database.name, "events", "b=BIGINT")
    events.append({"b": [1000]})

    assert read_events(database).to_pydict() == {"b": [1, 2, None, 1000], "a": [None, None, 3, None]}
    assert database.sql("SELECT count(a) AS n FROM events").to_arrow()["n"].to_pylist() == [1]
    assert database.get_snapshot(2).read_table("events").to_arrow().to_pydict() == {"a": [1, 2]}


def test_stages_large_frame_as_one_version(database: varve.Database, cluster: LocalCluster) -> None:
    rows = create_large_table()
    events = database.get_table("events")

    results = [events.append(frame, idempotency_key="job") for frame in (rows, pl.DataFrame(rows))]
    with pytest.raises(varve.InvalidRequestError, match="column 'id'"):
        events.append(rows.set_column(0, "id", [[1.0] * 99_999 + [0.5]]))

    assert [(result.version, result.replayed) for result in results] == [(1, False), (1, True)]
    assert len(results[0].block_ids) > 2
    assert read_events(database) == rows
    assert len(database.sql("SELECT * FROM events LIMIT 3").to_arrow()) == 3
    assert cluster.run_command("transaction", "list", database.name)["transactions"] == []


def test_concurrent_appends_create_one_table(database: varve.Database) -> None:
    rows = create_large_table()
    futures = [database.get_table("events").append_async(frame) for frame in [rows] + 20 * [rows.slice(0, 1)]]

    assert sorted(future.result().version for future in futures) == list(range(1, 22))
    assert database.sql("SELECT count(*) AS n FROM events").to_arrow()["n"].to_pylist() == [100_020]


def test_refuses_rows_that_expand_without_bound(database: varve.Database) -> None:
    events = database.get_table("events")
    events.append(pa.schema({"vector": pa.list_(pa.list_(pa.float64(), 4096))}).empty_table())

    with pytest.raises(varve.InvalidRequestError, match="needs more than"):
        events.append({"vector": [[None] * 100_000]})


def test_sql_has_duckdb_semantics(database: varve.Database) -> None:
    database.get_table("events").append({"id": [1, 2, 3], "x": [1, math.nan, 9]})

    for query, expected in [
        ("SELECT id FROM events WHERE x > $limit", [2, 3]),
        ("SELECT a.id FROM events a JOIN events b USING (x) WHERE b.id < $limit ORDER BY 1", [1, 2, 3]),
        ("SELECT id FROM events ORDER BY x DESC LIMIT $limit", [2, 3, 1]),
    ]:
        assert database.sql(query, {"limit": 5}).to_arrow()["id"].to_pylist() == expected
    assert database.sql("SHOW TABLES").to_arrow()["name"].to_pylist() == ["events"]
    for query in ["DROP VIEW events", "SELECT 1; SELECT 2", f"FROM read_text('{__file__}')", "FROM absent"]:
        with pytest.raises(duckdb.Error):
            database.sql(query)


def test_queries_hugeint_column(database: varve.Database, cluster: LocalCluster) -> None:
    cluster.run_command("table", "create", database.name, "events", "id=HUGEINT")
    database.get_table("events").append({"id": [Decimal(10**37)]})
    assert database.sql("FROM events").to_arrow().to_pydict() == {"id": [10**37]}


@pytest.mark.parametrize(
    ("column_type", "minimum", "maximum"), [("HUGEINT", -(2**127), 2**127 - 1), ("UHUGEINT", 0, 2**128 - 1)]
)
def test_appends_the_arrow_type_of_a_hugeint_column(
    database: varve.Database, cluster: LocalCluster, column_type: str, minimum: int, maximum: int
) -> None:
    def append_values(*values: int) -> None:
        database.get_table("events").append(pa.table({"id": pa.array(map(Decimal, values), pa.decimal256(39, 0))}))

    cluster.run_command("table", "create", database.name, "events", f"id={column_type}")
    append_values(minimum, maximum)
    for value in (minimum - 1, maximum + 1):
        with pytest.raises(varve.InvalidRequestError, match="olumn 'id'"):
            append_values(value)
    assert read_events(database).to_pydict() == {"id": [minimum, maximum]}


@pytest.mark.parametrize("is_truncated", [False, True])
def test_refuses_staged_rows_of_a_replaced_table(
    database: varve.Database, cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch, is_truncated: bool
) -> None:
    database.get_table("events").append({"number": [1], "payload": [b""]})
    cluster.run_command("table", "rename-column", database.name, "events", "number", "id")
    stage_chunks = Append._stage_chunks

    async def stage_and_replace_table(append: Append, handle: TransactionHandle, metadata: bytes) -> object:
        batches = await stage_chunks(append, handle, metadata)
        columns = ("id=BIGINT", "number=BIGINT", "payload=BLOB")
        if is_truncated:
            cluster.run_command("table", "create", database.name, "template", *columns)
            await asyncio.to_thread(truncate_table)
        else:
            cluster.run_command("table", "drop", database.name, "events")
            cluster.run_command("table", "create", database.name, "events", *columns)
        return batches

    def truncate_table() -> None:
        snapshot = database.get_snapshot()
        commit = database.new_commit().expect_table_metadata("events", snapshot.get_table_metadata("events"))
        commit.truncate_table("events").set_table_metadata("events", snapshot.get_table_metadata("template")).commit()

    monkeypatch.setattr(Append, "_stage_chunks", stage_and_replace_table)
    with pytest.raises(varve.RejectedError):
        database.get_table("events").append(create_large_table())
    assert read_events(database).num_rows == 0


@pytest.mark.parametrize("change", ["widen-column id=BIGINT", "rename-column id number", "drop"])
@pytest.mark.parametrize("identity_name", ["idempotency_key", "request_id"])
def test_replays_after_schema_change(
    database: varve.Database, cluster: LocalCluster, change: str, identity_name: str
) -> None:
    identity: dict[str, Any] = {identity_name: varve.generate_request_id()}
    database.get_table("events").append(pa.schema({"id": pa.int32()}).empty_table())
    first = database.get_table("events").append({"id": [1, 2]}, offsets={"orders": (0, 2)}, **identity)
    command, *arguments = change.split()
    cluster.run_command("table", command, database.name, "events", *arguments)

    with varve.connect(cluster.endpoints) as client:
        events = client.get_database(database.name).get_table("events")
        replay = events.append({"id": [1, 2]}, offsets={"orders": (0, 2)}, **identity)
        with pytest.raises(varve.IdentityReusedError):
            events.append({"id": [1, 3]}, offsets={"orders": (0, 2)}, **identity)

    assert (replay.version, replay.replayed, replay.undone) == (first.version, True, change == "drop")
    assert database.get_snapshot().version == first.version + 1


def test_replays_rows_that_split_into_other_chunks(database: varve.Database) -> None:
    sliced = pa.table({"id": [None, *range(420_000)]}).slice(1)
    database.get_table("events").append({"id": range(420_000)}, idempotency_key="job")

    assert database.get_table("events").append(sliced, idempotency_key="job").replayed


def test_fingerprint_depends_on_values_and_not_on_layout() -> None:
    row_type = pa.struct(
        {"m": pa.map_(pa.string(), pa.bool_()), "l": pa.list_(pa.string()), "a": pa.list_(pa.int8(), 1)}
    )
    rows: list[object] = [
        None,
        {},
        {"m": []},
        {"m": [("a", True)]},
        {"m": [("a", False)]},
        {"l": ["ab"]},
        {"l": ["a", "b"]},
    ]
    rows += [{"l": ["ab", ""]}, {"l": ["ab", None]}, {"l": []}, {"a": [0]}, {"a": [None]}]
    array = pa.array(rows, row_type)
    fingerprints = set()

    for first, second in itertools.product(range(len(rows)), repeat=2):
        copied = pa.table({"x": pa.array([rows[first], rows[second]], row_type)})
        sliced = pa.table({"x": pa.chunked_array([array.slice(first, 1), array.slice(0, 0), array.slice(second, 1)])})
        assert compute_fingerprint(b"", copied) == compute_fingerprint(b"", sliced)
        fingerprints.add(tuple(compute_fingerprint(b"", copied)))

    assert len(fingerprints) == len(rows) ** 2
    # Stored keys depend on this value.
    for chunks in (200 * [array], [pa.concat_arrays(200 * [array])]):
        assert compute_fingerprint(b"", pa.table({"x": pa.chunked_array(chunks)})) == [
            -4217951290100891840,
            886092284265394115,
        ]


@pytest.mark.xfail(strict=True, raises=varve.InvalidRequestError, reason="A shared buffer counts once toward a chunk")
def test_large_frame_whose_columns_share_a_buffer_is_staged(database: varve.Database) -> None:
    zeros = pa.repeat(0.0, 100_000)
    table = database.get_table("t")
    assert table.append(pa.table({f"c{index}": zeros for index in range(20)})).version == 1
