"""No conversion changes a value, in either direction."""

import datetime as dt
import math
import os
import subprocess
import sys
import types
import uuid
from decimal import Decimal
from typing import Any

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve

NOON = dt.datetime(2027, 1, 8, 12)


def store_frame(database: varve.Database, frame: object) -> varve.Rows:
    database.get_table("events").append(frame)
    return database.get_snapshot().read_table("events")


def create_object_frames(values: list[Any]) -> list[object]:
    series = pd.Series(values, dtype=object)
    return [
        {"x": values},
        {"x": iter(values)},
        {"x": series.to_numpy()},
        pd.DataFrame({"x": series}),
        pl.DataFrame({"x": pl.Series(values, dtype=pl.Object)}),
    ]


@pytest.mark.parametrize(
    "values",
    [
        [NOON.date(), NOON],
        [NOON, NOON.replace(tzinfo=dt.UTC)],
        [NOON, 5],
        [dt.timedelta(1), 5],
        [{"times": [pd.Timestamp(1)]}],
        [dt.time(12, tzinfo=dt.UTC)],
        ["text", b"bytes"],
        [1.5, True],
        [0.5, 2**53 + 1],
        [0.5, np.int64(2**53 + 1)],
        [[1], "a"],
        [["a"], "bc"],
        [pd.DateOffset(n=2, months=1)],
        [pd.DateOffset()],
        [pd.DateOffset(hours=1.5)],
        [2**70],
        [object()],
    ],
)
def test_refuses_objects_that_arrow_would_change(database: varve.Database, values: list[object]) -> None:
    for frame in create_object_frames(values):
        with pytest.raises(ValueError, match=r"olumn 'x'"):
            database.get_table("events").append(frame)
    assert database.get_snapshot().version == 0


@pytest.mark.parametrize(
    "values",
    [
        [uuid.UUID(int=0), None, uuid.UUID(int=1)],
        [1, 0.5],
        [Decimal("1.5"), 2],
        [[math.nan, None]],
        [{"a": math.nan}],
        [NOON.replace(tzinfo=dt.UTC), NOON.replace(tzinfo=dt.timezone(dt.timedelta(hours=2)))],
    ],
)
def test_keeps_objects(database: varve.Database, values: list[object]) -> None:
    for frame in create_object_frames(values):
        stored = store_frame(database, frame).to_arrow()["x"].to_pylist()[-len(values) :]
        assert stored == values or str(stored) == str(values)


@pytest.mark.parametrize(
    "frame",
    [
        {"x": "Oslo"},
        {"x": {"a": 1}},
        {"x": np.array([1], "datetime64[10s]")},
        {"x": np.array([2**33], "datetime64[D]")},
        pd.DataFrame({"x": pd.Categorical([NOON.date(), NOON])}),
        pd.DataFrame({"x": [1]}, pd.Index([2], name="x")),
        pd.DataFrame({"x": [1]}, pd.DatetimeIndex([NOON])),
    ],
)
def test_refuses_frames_that_would_lose_values(database: varve.Database, frame: object) -> None:
    with pytest.raises((TypeError, ValueError)):
        database.get_table("events").append(frame)


def test_keeps_numpy_values(database: varve.Database) -> None:
    frame = {"text": np.array(["a\0b", ""]), "day": np.array(["2027-01-08", "NaT"], "datetime64[D]")}
    assert store_frame(database, frame).to_arrow().to_pydict() == {"text": ["a\0b", ""], "day": [NOON.date(), None]}


def test_omits_row_numbers_and_index_that_repeats_a_column(database: varve.Database) -> None:
    frame = pd.DataFrame({"id": [7, 8], "day": [NOON.date(), pd.NaT]}).set_index("id", drop=False, append=True)
    assert store_frame(database, frame).to_arrow().to_pydict() == {"id": [7, 8], "day": [NOON.date(), None]}


def test_nan_and_null_stay_distinct_through_pandas(database: varve.Database) -> None:
    frame = store_frame(database, {"x": [math.nan, None]}).to_pandas()
    assert str(store_frame(database, frame).to_arrow()["x"].to_pylist()) == str(2 * [math.nan, None])


def test_column_of_nulls_fits_any_type(database: varve.Database) -> None:
    store_frame(database, {"note": ["late"], "tags": [["a"]]})
    rows = store_frame(database, pd.DataFrame({"note": [math.nan], "tags": [math.nan]}))
    assert rows.to_arrow().to_pydict() == {"note": ["late", None], "tags": [["a"], None]}


def test_durations_return_as_durations(database: varve.Database) -> None:
    durations = [dt.timedelta(minutes=90), dt.timedelta(days=-3, microseconds=1)]
    rows = store_frame(database, pl.DataFrame({"x": durations}))
    assert list(rows.to_polars()["x"]) == list(rows.to_pandas()["x"]) == durations


def test_months_return_through_pandas(database: varve.Database) -> None:
    interval = pa.MonthDayNano([1, 2, 3000])
    frame = store_frame(database, {"x": [interval]}).to_pandas()
    assert store_frame(database, frame).to_arrow()["x"].to_pylist() == [interval, interval]


@pytest.mark.parametrize("value", ["INTERVAL 1 MONTH", "[TIME '24:00:00']", "'infinity'::TIMESTAMP_S"])
def test_polars_refuses_values_that_it_would_change(database: varve.Database, value: str) -> None:
    with pytest.raises(ValueError):  # noqa: PT011
        database.sql(f"SELECT {value}").to_polars()


@pytest.mark.parametrize("is_nested", [False, True])
def test_sql_never_truncates_nanoseconds(database: varve.Database, is_nested: bool) -> None:
    time_type = pa.timestamp("ns", "UTC")
    columns = {
        name: pa.array([[time]], pa.list_(time_type)) if is_nested else pa.array([time], time_type)
        for name, time in [("whole", 1000), ("fine", 1001)]
    }
    database.get_table("events").append(columns)

    assert database.sql("SELECT count(whole) AS n FROM events").to_arrow()["n"].to_pylist() == [1]
    with pytest.raises(ValueError, match="Column 'fine'"):
        database.sql("SELECT count(DISTINCT fine) FROM events")


@pytest.mark.parametrize(
    "value",
    [
        "[INTERVAL 9999999 HOUR]",
        "to_microseconds(-2305843009213693952)",
    ],
)
def test_sql_refuses_results_that_arrow_would_change(database: varve.Database, value: str) -> None:
    with pytest.raises((TypeError, ValueError), match="cast it to VARCHAR"):
        database.sql(f"SELECT {value}")


def test_sql_returns_types_without_arrow_form_like_stored_columns(database: varve.Database) -> None:
    values = (
        "'12:00:00+02'::TIMETZ, {'a': ['101'::BIT]}, 1::BIGNUM, 5::UHUGEINT, MAP {1: [union_value(n := 2::BIGNUM)]}"
    )
    row = [column[0].as_py() for column in database.sql(f"SELECT {values}").to_arrow()]

    assert row == ["12:00:00+02", {"a": ["101"]}, "1", 5, [(1, [{"varve_tag": 0, "n": "2"}])]]
    with pytest.raises(duckdb.ConversionException):
        database.sql("SELECT ~0::UHUGEINT")


@pytest.mark.parametrize(("bound", "parameters"), [("3", []), ("?", [3])])
def test_sql_keeps_order_and_names_of_interval_results(
    database: varve.Database, bound: str, parameters: list[int]
) -> None:
    query = f"SELECT to_hours(range) AS x, 1 AS x FROM range({bound}) ORDER BY range DESC;"
    result = database.sql(query, parameters).to_arrow()

    assert result.column_names == database.sql("SELECT 1 AS x, 2 AS x").to_arrow().column_names == ["x", "x"]
    assert [interval.nanoseconds // 3_600_000_000_000 for interval in result[0].to_pylist()] == [2, 1, 0]


@pytest.mark.parametrize(
    "values",
    [
        pd.Series([pd.Timestamp(NOON, tz="Europe/Oslo"), None]),
        pd.Series([pd.Timedelta(1000), None]),
        pd.Series([2**53 + 1, None], dtype="Int64"),
        pd.Series(["a", None]),
        pd.Series([NOON.date(), None]),
        pd.Series([None, None]),
    ],
)
def test_stores_categorical_like_its_values(database: varve.Database, values: pd.Series) -> None:
    database.get_table("plain").append({"x": values})

    stored = store_frame(database, {"x": values.astype("category")})

    assert stored.to_arrow() == database.get_snapshot().read_table("plain").to_arrow()


@pytest.mark.parametrize(
    ("column", "expected"),
    [
        (pd.Series([b"a\0b", b"\0\x01\x02"]).astype("S3"), [b"a\0b", b"\0\x01\x02"]),
        (pd.Categorical([1, None]), [1, None]),
        (pd.Series([0.5, None]).array, [0.5, None]),
    ],
)
def test_stores_fixed_width_bytes_and_arrays_of_pandas(
    database: varve.Database, column: object, expected: list[object]
) -> None:
    assert store_frame(database, {"x": column}).to_arrow()["x"].to_pylist() == expected


def test_sql_ignores_the_calendar_of_the_locale(cluster: LocalCluster, database: varve.Database) -> None:
    program = f"""
import varve
rows = varve.connect({cluster.endpoints!r}).get_database({database.name!r}).sql("SELECT year(to_timestamp(1799366400))")
print(rows.to_arrow()[0][0])
"""
    environment = os.environ | {"LC_ALL": "th_TH.UTF-8", "PYTHONPATH": os.pathsep.join(sys.path)}
    assert subprocess.check_output([sys.executable, "-c", program], env=environment, text=True).strip() == "2027"


def test_sql_binds_parameters_exactly(database: varve.Database) -> None:
    for value in [
        pd.Timestamp(1),
        pd.Timedelta(1),
        Decimal("0." + 45 * "1"),
        [2**60 + 1, 0.5],
        [math.nan],
        [Decimal("1e30"), Decimal("1e-20")],
        [10**9, Decimal("1e-30")],
        [[2**53 + 1], [0.5]],
        [{"a": 2**53 + 1}, {"a": 0.5}],
        [{"a": 2**53 + 1}, {"A": 0.5}],
        {"key": [1, 2], "value": [2**53 + 1, 0.5]},
        [1, "a"],
        [True, 2],
        Decimal("1E+60"),
        pd.Timestamp(1, tz="UTC"),
        np.datetime64(1, "ps"),
        np.array([1.0, math.nan]),
    ]:
        with pytest.raises(ValueError, match="parameter"):
            database.sql("SELECT ?", [value])
    assert database.sql("SELECT ? AS x", [Decimal("1E+3")]).to_arrow()["x"].to_pylist() == [1000]
    for value, text in [
        (dt.datetime(2027, 1, 8, 2, tzinfo=dt.timezone(dt.timedelta(hours=2))), "2027-01-08 00:00:00+00"),
        ({"key": [1], "value": [2]}, "{1=2}"),
        ([{"a": 1}, {"b": 0.5}], "[{'a': 1, 'b': NULL}, {'a': NULL, 'b': 0.5}]"),
        ((1, pd.NA), "[1, NULL]"),
        (np.array([1, 2]), "[1, 2]"),
        (math.nan, "nan"),
    ]:
        assert database.sql("SELECT $x::VARCHAR AS x", {"x": value}).to_arrow()["x"].to_pylist() == [text]


def test_appends_while_a_library_is_being_imported(database: varve.Database, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("pandas", "polars"):
        monkeypatch.setitem(sys.modules, name, types.ModuleType(name))
    assert database.get_table("events").append({"id": [1]}).version == 1
