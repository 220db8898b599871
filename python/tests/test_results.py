"""Conversions of a query's result to other libraries."""

import polars as pl
import pytest

import varve


def test_pandas_keeps_columns_that_share_a_name(database: varve.Database) -> None:
    database.get_table("codes").append({"id": [1, 2], "code": ["007", "3"], "size": [2.5, 1.0]})
    database.get_table("counts").append({"id": [1], "code": [5], "size": [6]})
    frame = database.sql("FROM codes LEFT JOIN counts USING (id) ORDER BY id").to_pandas()
    assert list(frame.columns) == ["id", "code", "size", "code", "size"]
    assert list(frame.iloc[0]) == [1, "007", 2.5, 5, 6]


@pytest.mark.parametrize(
    "value", ["(1, 2)", "list_zip([1], [2])", "MAP {1: (1, 2)}", f"{2**127 - 1}", f"[{{'n': {2**127 - 1}}}]"]
)
def test_polars_refuses_fields_and_digits_that_it_would_lose(database: varve.Database, value: str) -> None:
    with pytest.raises(ValueError, match="column 'x'"):
        database.sql(f"SELECT {value} AS x").to_polars()


def test_polars_accepts_null_struct_of_decimals(database: varve.Database) -> None:
    rows = database.sql(f"SELECT CASE WHEN i = 0 THEN {{'n': {10**38 - 1} + i}} END AS x FROM range(2) r(i)")
    assert rows.to_polars().to_dicts() == [{"x": {"n": 10**38 - 1}}, {"x": None}]


@pytest.mark.parametrize("type_name", ["DATE", "TIMESTAMP_MS", "TIMESTAMP", "TIMESTAMP_NS", "TIMESTAMPTZ"])
@pytest.mark.parametrize("method_name", ["to_pandas", "to_polars"])
def test_infinity_never_becomes_finite_time(database: varve.Database, type_name: str, method_name: str) -> None:
    for value in (f"'infinity'::{type_name}", f"[{{'time': '-infinity'::{type_name}}}]"):
        with pytest.raises(ValueError, match="Column 'x' has an infinite time"):
            getattr(database.sql(f"SELECT {value} AS x"), method_name)()


def test_refuses_last_time_of_polars(database: varve.Database) -> None:
    with pytest.raises(ValueError, match="read as an infinity"):
        database.get_table("events").append({"x": pl.Series([2**63 - 1]).cast(pl.Datetime("us"))})
