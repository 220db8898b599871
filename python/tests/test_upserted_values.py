"""Frames whose types differ from those of the table that they are upserted into."""

import datetime as dt
import uuid
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest

import varve


def read_column(database: varve.Database, name: str) -> list[Any]:
    return list(database.get_snapshot().read_table("t").to_arrow().sort_by("id")[name].to_pylist())


@pytest.mark.parametrize("order_column", [None, "id"])
@pytest.mark.parametrize(
    "addresses",
    [
        [{"city": "Rome"}, {"city": "Kyiv"}],
        [{"city": "Rome"}, {"city": "Kyiv", "code": "C3"}],
        ['{"city": "Rome"}', None],
    ],
    ids=["type", "dictionary", "text"],
)
def test_refuses_upsert_that_lacks_a_field_with_a_value(
    database: varve.Database, addresses: list[object], order_column: str | None
) -> None:
    table = database.get_table("t")
    table.append({"id": [2], "address": [{"city": "Lima"}]})
    table.widen_column("address", "STRUCT(city VARCHAR, code VARCHAR)")
    table.append({"id": [1], "address": [{"city": "Oslo", "code": "A1"}]})

    with pytest.raises(varve.InvalidRequestError, match="lacks field 'code' of column 'address'"):
        table.upsert({"id": [1, 2], "address": addresses}, ["id"], order_column=order_column)
    assert read_column(database, "address")[0] == {"city": "Oslo", "code": "A1"}

    table.upsert({"id": [1], "address": [{"city": "Oslo", "code": None}]}, ["id"])
    assert table.upsert({"id": [1, 2], "address": addresses}, ["id"], order_column=order_column).deleted_row_count == 2


@pytest.mark.parametrize("library", ["pandas", "polars", "dictionary"])
def test_upserts_the_rows_that_it_returned(database: varve.Database, library: str) -> None:
    tokens = [uuid.UUID(int=1), uuid.UUID(int=2**127), uuid.UUID(int=3)]
    maps = {
        "labels": pa.array([[("a", "x"), ("b", None)], [], None], pa.map_(pa.string(), pa.string())),
        "counts": pa.array([[("a", 1)], [("b", 2), ("c", 3)], None], pa.map_(pa.string(), pa.int64())),
    }
    table = database.get_table("t")
    table.append({"id": [1, 2, 3], "token": tokens, **maps})
    rows = database.get_snapshot().read_table("t")
    frame = rows.to_arrow().to_pydict() if library == "dictionary" else getattr(rows, f"to_{library}")()

    assert table.upsert(frame, ["token"]).deleted_row_count == 3
    assert database.get_snapshot().read_table("t").to_arrow() == rows.to_arrow()


def test_dictionaries_keep_their_keys_in_a_map(database: varve.Database) -> None:
    table = database.get_table("t")
    table.append({"id": [0], "counts": pa.nulls(1, pa.map_(pa.string(), pa.int64()))})
    values: list[Any] = [{"a": 1, "c": None}, {"b": 2, "c": 3}, None]

    table.append({"id": [1, 2, 3], "counts": values})
    table.append({"id": [4], "counts": [{}]})
    with pytest.raises(varve.InvalidRequestError, match="lists of pairs"):
        table.append({"id": [5, 6], "counts": [{"a": None}, {}]})

    assert [entries if entries is None else dict(entries) for entries in read_column(database, "counts")] == [
        None,
        *values,
        {},
    ]


@pytest.mark.parametrize(
    "values",
    [
        {"token": [b"short"]},
        {"labels": [[["a", "b", "c"]]]},
        {"labels": [[[None, "b"]]]},
        {"labels": [[None, ["a", "b"]]]},
    ],
)
def test_refuses_values_that_are_no_uuid_or_map(database: varve.Database, values: dict[str, object]) -> None:
    table = database.get_table("t")
    table.append({"token": [uuid.UUID(int=1)], "labels": pa.nulls(1, pa.map_(pa.string(), pa.string()))})
    with pytest.raises(varve.InvalidRequestError):
        table.append(values)


def test_orders_by_nanoseconds_with_a_zone(database: varve.Database) -> None:
    table = database.get_table("t")
    for nanoseconds in (-1, 2, 1):
        frame = {"id": [1], "n": [nanoseconds], "updated": pa.array([nanoseconds], pa.timestamp("ns", "UTC"))}
        table.upsert(frame, ["id"], order_column="updated")
    table.set_sort_key(["updated"])

    assert read_column(database, "n") == [2]


def test_frame_without_rows_fits_any_types(database: varve.Database) -> None:
    table = database.get_table("t")
    table.append({"id": ["a"], "day": [dt.date(2027, 1, 8)], "tags": [["x"]]})
    frame = pd.DataFrame({"id": [], "day": [], "tags": []})

    table.append(frame, offsets={"source": (0, 1)})
    table.upsert(frame, ["id"], order_column="day", offsets={"source": (1, 2)})
    assert table.replace(frame, where="id = 'a'").deleted_row_count == 1
    assert database.get_offset("source") == 2
