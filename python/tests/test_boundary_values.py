"""An append stores each value exactly, or names its column and commits nothing."""

import asyncio
import contextlib
import datetime as dt
import math
import uuid
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.feather
import pytest
from local_cluster import LocalCluster

import varve
from varve._job import Job
from varve.v1.service_pb2 import Request, Response

UNIT_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 1000, "ns": 1}
INTEGER_TYPES = [f"{sign}int{bits}" for sign in ("", "u") for bits in (8, 16, 32, 64)]
SOURCES = [
    *(pa.array([np.iinfo(name).min, 1, np.iinfo(name).max], name) for name in INTEGER_TYPES),
    pa.array([2**24 + 1, 2**53 + 1]),
    pa.array([0.5, 1234567.125, 2.0**63, 3.4e38, math.inf, math.nan], "float32"),
    pa.array([-0.0, 0.1, 2.0**53 + 2, 2.0**64, 1e23, 5e-324, 1.7e308, -math.inf, math.nan]),
    pa.array([Decimal("0.100"), Decimal("-9999999.999"), Decimal("1234567.125")], pa.decimal128(10, 3)),
    pa.array([10**38 - 1, 10**23], pa.decimal128(38, 0)),
    pa.array([True, False]),
    pa.array(["", "007", "\0é", "\\x00"]),
    pa.array([b"", b"\xff", b"a'b"]),
    pa.array([uuid.UUID(int=2**128 - 1).bytes], pa.uuid()),
    pa.array([dt.date.min, dt.date.max]),
    *(pa.array([0, 86_399_999_999], pa.time64(unit)) for unit in ("us", "ns")),
    *(pa.array([-1, 0, 10**12], pa.timestamp(unit, zone)) for unit in UNIT_NANOSECONDS for zone in (None, "+05:30")),
    *(pa.array([-1, 2**62], pa.duration(unit)) for unit in UNIT_NANOSECONDS),
    pa.array([[1, 2**40], [], [None, 1]]),
    pa.array([[0.5, 1]], pa.list_(pa.float32(), 2)),
    pa.array([{"a": 1, "b": 2**40}]),
    pa.array([{"b": 1, "a": 2}], pa.struct({"b": "int8", "a": "int8"})),
    pa.array([[({"a": 1, "b": 2}, 3)]], pa.map_(pa.struct({"a": "int8", "b": "int8"}), pa.int8())),
    pa.array([[({"a": 1, "b": 2}, 3)]], pa.map_(pa.struct({"b": "int8", "a": "int8"}), pa.int8())),
]


def list_equal_values(scalar: pa.Scalar) -> list[Any]:
    """A fractional float also equals its shortest text."""
    if hasattr(scalar.type, "unit"):
        nanoseconds = scalar.value * UNIT_NANOSECONDS[scalar.type.unit]
        if pa.types.is_duration(scalar.type):
            return [(0, 0, nanoseconds)]
        return [(type(scalar), getattr(scalar.type, "tz", None) is None, nanoseconds)]
    value = scalar.as_py()
    if isinstance(value, float) and not value.is_integer():
        return [value, Fraction(repr(value))] if math.isfinite(value) else [(float, repr(value))]
    return [(bool, value) if isinstance(value, bool) else value]


@pytest.mark.parametrize("target_index", range(len(SOURCES)))
def test_every_pair_of_types(cluster: LocalCluster, target_index: int) -> None:
    with varve.connect(cluster.endpoints) as client:
        client.create_database(f"pairs{target_index}")
        database = client.get_database(f"pairs{target_index}")
        table = database.get_table("events")
        table.append({"id": pa.array([], "int64"), "x": SOURCES[target_index][:0]})
        values = [source[index : index + 1] for source in SOURCES for index in range(len(source))]
        calls = [table.append_async({"id": [index], "x": value}) for index, value in enumerate(values)]
        errors = [call.exception() for call in calls]
        rows = database.get_snapshot().read_table("events").to_arrow()
    assert sorted(rows["id"].to_pylist()) == [index for index, error in enumerate(errors) if error is None] != []
    for error in filter(None, errors):
        assert isinstance(error, varve.InvalidRequestError)
        assert "column 'x'" in str(error)
    for index, stored in zip(rows["id"].to_pylist(), rows["x"], strict=True):
        expected = list_equal_values(values[index][0])
        assert any(value in expected for value in list_equal_values(stored)), f"{values[index][0]!r} became {stored!r}"


def test_keeps_integers_of_index_level_with_missing_value(database: varve.Database) -> None:
    index = pd.MultiIndex.from_tuples([(2**60 + 1, "mon"), (None, "tue")], names=["id", "day"])
    database.get_table("events").append(pd.DataFrame({"visits": [3, 5]}, index=index))
    assert database.get_snapshot().read_table("events").to_arrow()["id"].to_pylist() == [2**60 + 1, None]
    with pytest.raises(ValueError, match="one name and different values"):
        database.get_table("events").append(pd.DataFrame({"id": [2.0**60, None]}, index=index))


@pytest.mark.parametrize(
    "value",
    [
        np.timedelta64(1, "M"),
        np.array([[1]], "timedelta64[Y]"),
        np.datetime64("10000-01-01"),
        np.array([(1,)], [("time", "datetime64[ns]")]),
        pd.Series(pd.to_datetime([1])),
    ],
)
def test_refuses_numpy_time_that_would_bind_as_integer(database: varve.Database, value: object) -> None:
    with pytest.raises(ValueError, match="cannot bind"):
        database.sql("SELECT ?", [value])


@pytest.mark.parametrize("is_new_table", [False, True])
def test_appends_many_null_columns(database: varve.Database, is_new_table: bool) -> None:
    names = [f"c{index}" for index in range(50)]
    if not is_new_table:
        database.get_table("events").append(pa.schema([(name, "float64") for name in names]).empty_table())
    frame = dict.fromkeys(names, pa.nulls(400_000))
    results = [database.get_table("events").append(frame, idempotency_key="job") for _ in range(2)]
    assert [result.replayed for result in results] == [False, True]
    assert database.get_snapshot().read_table("events", ["c0"]).to_arrow()["c0"].null_count == 400_000


def test_wide_nulls_take_bounded_memory(cluster: LocalCluster, database: varve.Database) -> None:
    table = database.get_table("events")
    for _ in range(2):
        table.append({"id": np.arange(30_000)})
    cluster.run_command("table", "add-column", database.name, "events", "embedding=FLOAT[768]")
    table.append({"id": np.arange(30_000), "embedding": [[0.5] * 768] + [None] * 29_999})
    batches = list(database.get_snapshot().scan_table("events"))
    assert max(batch.nbytes for batch in batches) < 20 << 20
    assert pa.Table.from_batches(batches)["id"].to_pylist() == [*range(30_000)] * 3


@pytest.mark.parametrize(
    ("inner_type", "inner_value"),
    [
        (pa.struct({"n": pa.null()}), {}),
        (pa.list_(pa.null()), [None] * 3),
        (pa.list_(pa.null(), 2), [None] * 2),
        (pa.list_(pa.struct({"n": pa.null(), "s": pa.large_string()}), 2), [{"s": "a"}, {"s": "b"}]),
        (pa.map_(pa.large_string(), pa.null()), [("a", None), ("b", None)]),
    ],
)
def test_appends_null_type_within_large_layout(
    database: varve.Database, inner_type: pa.DataType, inner_value: object
) -> None:
    values = [None if index == 2 else [{"s": str(index), "t": inner_value}, None] * index for index in range(5)]
    array = pa.array(values, pa.large_list(pa.struct({"s": pa.large_string(), "t": inner_type})))
    column = pa.chunked_array([array, array[:0], array[1:4]])
    database.get_table("events").append({"x": column})
    assert database.get_snapshot().read_table("events").to_arrow()["x"].to_pylist() == column.to_pylist()


def test_polars_reads_empty_list_of_lists(database: varve.Database) -> None:
    database.get_table("events").append({"x": pa.array([[]], pa.list_(pa.list_(pa.int64())))})
    assert database.get_snapshot().read_table("events").to_polars().to_dicts() == [{"x": []}]


def test_refuses_arrow_table_whose_index_is_only_metadata(database: varve.Database) -> None:
    frame = pd.DataFrame({"x": [1, 2]}, pd.RangeIndex(101, 103, name="id"))
    with pytest.raises(ValueError, match="index 'id'"):
        database.get_table("events").append(pa.Table.from_pandas(frame))
    database.get_table("events").append(pa.Table.from_pandas(frame, preserve_index=True))
    database.get_table("events").append(pa.Table.from_pandas(frame.reset_index()))
    assert database.sql("SELECT id FROM events").to_arrow()["id"].to_pylist() == [101, 102] * 2


@pytest.mark.parametrize(
    "values",
    [
        pd.DataFrame({"city": ["Oslo", "Lima"]}),
        pl.DataFrame({"city": ["Oslo", "Lima"]}),
        bytearray(b"ab"),
        memoryview(b"ab"),
    ],
    ids=["pandas", "polars", "bytearray", "memoryview"],
)
def test_refuses_frame_or_bytes_as_column(database: varve.Database, values: object) -> None:
    with pytest.raises(TypeError, match="Column 'city' is one"):
        database.get_table("events").append({"city": values})


def test_dictionary_of_series_keeps_its_index(database: varve.Database) -> None:
    totals = pd.Series([1, 2], pd.Index(["Lima", "Oslo"], name="city"))
    with pytest.raises(ValueError, match="'count' has another index"):
        database.get_table("events").append({"total": totals, "count": totals[::-1]})
    database.get_table("events").append({"total": totals})
    assert database.sql("FROM events").to_arrow().to_pydict() == {"city": ["Lima", "Oslo"], "total": [1, 2]}


def test_keeps_index_that_only_a_later_series_names(database: varve.Database) -> None:
    quotas = pd.Series({1001: 5})
    database.get_table("events").append({"quota": quotas, "total": quotas.rename_axis("id")})
    assert database.sql("FROM events").to_arrow().to_pylist() == [{"id": 1001, "quota": 5, "total": 5}]


def test_refuses_time_that_sql_reads_as_infinity(database: varve.Database) -> None:
    for value in (pd.Timestamp.min, pd.Timestamp.max):
        with pytest.raises(varve.InvalidRequestError, match="column 'x' has the first or the last time"):
            database.get_table("events").append(pd.DataFrame({"x": [value]}))


@pytest.mark.parametrize("row_count", [1, 500_000])
def test_running_append_follows_rename_after_expiry(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch, row_count: int
) -> None:
    async def send_after_rename(job: Job, request: Request) -> Response:
        monkeypatch.undo()
        for names in (["a", "c"], ["c", "b"]):
            await asyncio.to_thread(cluster.run_command, "table", "rename-column", database.name, "events", *names)
        await asyncio.to_thread(cluster.run_command, "expire", database.name, "--keep-versions=1", "--yes")
        return await job.send_attempt(request)

    cluster.run_command("table", "create", database.name, "events", "a=BIGINT")
    monkeypatch.setattr(Job, "send_attempt", send_after_rename)
    database.get_table("events").append({"a": np.arange(row_count)})
    assert database.get_snapshot().read_table("events").to_arrow().to_pydict() == {"b": [*range(row_count)]}


def test_sql_reads_nested_struct_beside_wide_absent_column(cluster: LocalCluster, database: varve.Database) -> None:
    customers = [{"address": {"zip": index}} for index in range(10_000)]
    database.get_table("events").append({"customer": customers})
    cluster.run_command("table", "add-column", database.name, "events", "embedding=FLOAT[1536]")
    assert database.sql("FROM events").to_arrow()["customer"].to_pylist() == customers


@pytest.mark.parametrize("index_name", ["city", None])
def test_dictionary_may_list_index_of_its_series(database: varve.Database, index_name: str | None) -> None:
    totals = pd.Series([1, 2], pd.Index(["Lima", "Oslo"], name=index_name))
    with pytest.raises(ValueError, match="one name and different values" if index_name else "unnamed index"):
        database.get_table("events").append({"city": ["Oslo", "Lima"], "total": totals})
    database.get_table("events").append({"City": iter(totals.index), "total": totals})
    assert database.sql("FROM events").to_arrow().to_pydict() == {"City": ["Lima", "Oslo"], "total": [1, 2]}


def test_float_enters_decimal_by_shortest_text(database: varve.Database) -> None:
    decimals = pa.array([Decimal("123456789012.34")], pa.decimal128(38, 18))
    database.get_table("events").append({"decimal": decimals, "double": [123456789012.34]})
    database.get_table("events").append({"decimal": [123456789012.34], "double": decimals})
    first_row, second_row = database.get_snapshot().read_table("events").to_arrow().to_pylist()
    assert first_row == second_row


@pytest.mark.parametrize(
    ("text", "float_type", "scale"),
    [
        ("0.1", pa.float32(), 20),
        ("0.1", pa.float32(), 2),
        ("-199.99", pa.float32(), 20),
        ("1048576.125", pa.float32(), 3),
        ("100.00390625", pa.float32(), 8),
        ("1234.56", pa.float32(), 2),
        ("5.684341886080802e-14", pa.float64(), 36),
    ],
)
def test_float_gains_no_digits_in_decimal(
    database: varve.Database, text: str, float_type: pa.DataType, scale: int
) -> None:
    database.get_table("events").append({"x": pa.array([], pa.decimal128(38, scale))})
    database.get_table("events").append({"x": pa.array([float(text)], float_type)})
    assert database.get_snapshot().read_table("events").to_arrow()["x"].to_pylist() == [Decimal(text)]


@pytest.mark.parametrize("float_type", ["float16", "float32", "float64"])
def test_append_stores_exact_float_or_decimal_of_import(
    cluster: LocalCluster, database: varve.Database, tmp_path: Path, float_type: str
) -> None:
    random = np.random.default_rng(1)
    limit = min(1e18, float(np.finfo(float_type).max))
    magnitudes = np.geomspace(0.01, limit / 2, 20_000) * random.uniform(1, 2, 20_000)
    values = np.concatenate([magnitudes, -magnitudes.round(2), (magnitudes * 8).round() / 8]).astype(float_type)
    rows = pa.table({"x": values})
    pyarrow.feather.write_feather(rows, tmp_path / "rows.arrow")
    for name in ("appended", "imported"):
        database.get_table(name).append({"x": pa.array([], pa.decimal128(38, 19))})

    database.get_table("appended").append(rows)
    cluster.run_command("import", database.name, "imported", str(tmp_path / "rows.arrow"))

    appended, imported = (database.sql(f"FROM {name} ORDER BY x").to_arrow()["x"] for name in ("appended", "imported"))
    expected = [
        Decimal(value) if Decimal(repr(value)) == Decimal(value) else decimal
        for value, decimal in zip(sorted(values.tolist()), imported.to_pylist(), strict=True)
    ]
    assert [pair for pair in zip(appended.to_pylist(), expected, strict=True) if pair[0] != pair[1]] == []


@pytest.mark.parametrize(
    "keys", [[0.0, -0.0], [math.nan, -math.nan], [pa.MonthDayNano([1, 0, 0]), pa.MonthDayNano([0, 30, 0])]]
)
def test_refuses_map_keys_that_sql_finds_equal(database: varve.Database, keys: list[object]) -> None:
    with pytest.raises(varve.InvalidRequestError, match="'x' has a map with keys that SQL finds equal"):
        database.get_table("events").append({"x": pa.MapArray.from_arrays([0, 2], keys, [1, 2])})
    database.get_table("events").append({"x": pa.MapArray.from_arrays([0, 1, 2], keys, [1, 2])})


def test_replays_keyed_append_that_dropped_series_index(database: varve.Database) -> None:
    totals = pd.Series([1, 2], pd.Index(["Lima", "Oslo"], name="city"))
    # Release 0.3.0 sent only the values of a series.
    database.get_table("events").append({"total": totals.array}, idempotency_key="job")
    assert database.get_table("events").append({"total": totals}, idempotency_key="job").replayed
    for other_frame in ({"total": totals + 1}, totals.to_frame("total")):
        with pytest.raises(varve.AlreadyCommittedError):
            database.get_table("events").append(other_frame, idempotency_key="job")


@pytest.mark.parametrize(
    "values",
    [
        *(np.array([sign * (2**63 - 1)], f"datetime64[{unit}]") for unit in ("s", "ms", "us") for sign in (1, -1)),
        np.array([2**31 - 1], "datetime64[D]"),
        pd.Series(np.array([2**63 - 1], "datetime64[us]")),
        pd.Series(np.array([2**63 - 1], "datetime64[us]")).dt.tz_localize("UTC"),
    ],
)
def test_refuses_numpy_time_that_sql_reads_as_infinity(database: varve.Database, values: object) -> None:
    with pytest.raises(ValueError, match="'x' has the first or the last time"):
        database.get_table("events").append({"x": values})


def test_keeps_infinity_of_query_result(database: varve.Database) -> None:
    database.get_table("events").append(database.sql("SELECT 'infinity'::TIMESTAMP AS x").to_arrow())
    database.get_table("events").append({"x": ["infinity"]})
    assert database.sql("SELECT x::VARCHAR AS x FROM events").to_arrow()["x"].to_pylist() == ["infinity"] * 2


def test_refuses_leading_zeros_of_nested_bignum(cluster: LocalCluster, database: varve.Database) -> None:
    cluster.run_command("table", "create", database.name, "events", "x=BIGNUM[]")
    for value in (["1", "007"], "[007]"):
        with pytest.raises(varve.InvalidRequestError, match="column 'x'"):
            database.get_table("events").append({"x": [None, value]})
    database.get_table("events").append({"x": [["0", None, "-70"], None, []]})


@pytest.mark.parametrize("text", ["x::VARCHAR", "concat(x)", "format('{}', x)", "trim([x]::VARCHAR, '[]')"])
def test_stored_power_of_two_never_becomes_other_text(database: varve.Database, text: str) -> None:
    table = database.get_table("events")
    table.append({"id": [1], "x": [-(2.0**81)]})

    with contextlib.suppress(ValueError):
        assert database.sql(f"SELECT ({text})::DOUBLE = x FROM events").to_arrow()[0].to_pylist() == [True]
    with contextlib.suppress(ValueError):
        table.delete(f"({text})::DOUBLE <> x")
    assert database.sql("SELECT id::VARCHAR AS id, x FROM events").to_arrow().to_pydict() == {
        "id": ["1"],
        "x": [-(2**81)],
    }


@pytest.mark.xfail(
    tuple(map(int, duckdb.__version__.split(".")[:3])) < (2, 0, 1),
    strict=True,
    raises=AssertionError,
    reason="DuckDB prints twice the value",
)
def test_cast_of_power_of_two_to_text_keeps_its_value(database: varve.Database) -> None:
    assert float(database.sql("SELECT pow(2, 81)::VARCHAR").to_arrow()[0][0].as_py()) == 2**81


@pytest.mark.parametrize("is_list", [False, True])
def test_stored_time_never_gets_another_offset(cluster: LocalCluster, database: varve.Database, is_list: bool) -> None:
    cluster.run_command("table", "create", database.name, "events", "id=BIGINT", "x=TIMETZ" + "[]" * is_list)
    values = [[time] if is_list else time for time in ("12:00:00+00:19:32", "12:00:00.5-01:00:30")]
    table = database.get_table("events")
    table.append({"id": [0, 1], "x": values})

    result = database.sql("SELECT x, row(id, x), map([id], [x]), array_value(x) FROM events ORDER BY id").to_arrow()
    assert [tuple(row.values()) for row in result.to_pylist()] == [
        (value, {"v1": index, "v2": value}, [(index, value)], [value]) for index, value in enumerate(values)
    ]
    with contextlib.suppress(ValueError):
        assert database.sql("FROM events WHERE x::VARCHAR LIKE '%-01:30%'").to_arrow().num_rows == 0
    with contextlib.suppress(ValueError):
        table.delete("x::VARCHAR LIKE '%-01:30%'")
    rows = database.get_snapshot().read_table("events", filter="x IS NOT NULL").to_arrow()
    assert rows.sort_by("id")["x"].to_pylist() == values


@pytest.mark.xfail(
    duckdb.__version__.startswith("1."), strict=True, raises=AssertionError, reason="DuckDB omits the minutes"
)
def test_cast_of_computed_time_to_text_keeps_its_offset(database: varve.Database) -> None:
    assert database.sql("SELECT '12:00:00+00:00:01'::TIMETZ::VARCHAR").to_arrow()[0].to_pylist() == [
        "12:00:00+00:00:01"
    ]
