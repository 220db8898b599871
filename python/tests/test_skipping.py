"""Compares queries that skip blocks with DuckDB on all rows."""

import asyncio
import datetime as dt
import math
import random
import uuid
from collections.abc import Iterator
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve
from varve._router import Router
from varve.v1.service_pb2 import Request, Response

BLOCK_COUNT = 8
BLOCK_ROW_COUNT = 1000
START = dt.datetime(2026, 11, 1)
VALUES: dict[str, tuple[pa.DataType, list[object]]] = {
    "number": (pa.float64(), [-math.inf, -1.5, -0.0, 0.1, 2.0**53, math.inf, math.nan, None]),
    "single": (pa.float32(), [-1.5, 0.0, 0.5, 2.0**24, math.inf, math.nan, None, None]),
    "amount": (pa.decimal128(12, 2), [Decimal(text) for text in ("-1.25", "0", "0.10", "1", "1.01", "2", "3", "99")]),
    "unsigned": (pa.uint64(), [0, 1, 2, 2**63 - 1, 2**63, 2**64 - 2, 2**64 - 1, None]),
    "text": (pa.string(), ["", "10", "B", "a", "z" * 32, "z" * 40 + "a", "z" * 40 + "b", "\u00e9"]),
    "token": (pa.uuid(), [uuid.UUID(int=n) for n in (0, 1, 2**63, 2**64, 2**127 - 1, 2**127, 2**128 - 2, 2**128 - 1)]),
    "day": (pa.date32(), [dt.date(year, 1, 1) for year in (1, 1969, 1970, 2026, 2027, 2028, 2029, 9999)]),
    "instant": (
        pa.timestamp("us", "UTC"),
        [(START + dt.timedelta(hours=11 * n)).replace(tzinfo=dt.UTC) for n in range(8)],
    ),
}


@pytest.fixture(scope="module")
def orders(cluster: LocalCluster) -> Iterator[varve.Database]:
    """Each block has one day, and two neighbouring values of each column of `VALUES`."""
    generator = random.Random(1)
    with varve.connect(cluster.endpoints) as client:
        client.create_database("skipping")
        database = client.get_database("skipping")
        for block in range(BLOCK_COUNT):
            ids = range(block * BLOCK_ROW_COUNT, (block + 1) * BLOCK_ROW_COUNT)
            columns = {
                "id": pa.array(ids, pa.int32()),
                "time": pa.array([START + dt.timedelta(days=n / BLOCK_ROW_COUNT) for n in ids]),
                "customer": pa.array([generator.randrange(1 << 40) for _ in ids]),
                "payload": pa.array([generator.randbytes(60) for _ in ids]),
            }
            for name, (data_type, values) in VALUES.items():
                selected = (values[min(block + n % 2, BLOCK_COUNT - 1)] for n in ids)
                stored = [value.bytes if isinstance(value, uuid.UUID) else value for value in selected]
                columns[name] = pa.array(stored, data_type)
            database.get_table("orders").append(pa.table(columns))
            if block == BLOCK_COUNT // 2:
                cluster.run_command("table", "widen-column", "skipping", "orders", "id=BIGINT")
        cluster.run_command("table", "rename-column", "skipping", "orders", "time", "ts")
        yield database


@pytest.fixture
def page_row_counts(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """Has an entry for each block that a node was asked for. The first block of a page has the page's rows."""
    counts = []
    send_read = Router.send_read

    async def record_read(router: Router, request: Request) -> Response:
        response = await send_read(router, request)
        if request.read_rows.block_id or request.read_rows.packed_blocks:
            counts.append(response.row_page.total_row_count)
            counts.extend(0 for _ in request.read_rows.packed_blocks[1:])
        return response

    monkeypatch.setattr(Router, "send_read", record_read)
    return counts


@pytest.mark.parametrize(
    ("condition", "row_count"),
    [
        ("try_cast(id AS TINYINT) <> 100", 127),
        ("TRY_CAST /* ( */ (id AS SMALLINT) > 5 AND Try_Cast(try_cast((id) AS INTEGER) AS TINYINT) > 5", 122),
        ("(try_cast(id AS TINYINT) > 5) IS NULL AND ')' <> 'try_cast('", 7872),
        ("try_cast(id AS TINYINT) IN (5, 300, 7000)", 1),
        ("NOT try_cast(id AS TINYINT) < 100", 28),
        ("try(id::TINYINT <> 100)", 127),
        ("try_cast(id + (SELECT 0) AS TINYINT) <> 100", 127),
    ],
)
def test_failed_cast_is_null(orders: varve.Database, condition: str, row_count: int) -> None:
    assert orders.sql(f"SELECT count(*) FROM orders WHERE {condition}").to_arrow()[0][0].as_py() == row_count


@pytest.mark.parametrize(
    ("query", "parameters", "row_count", "max_block_count"),
    [
        ("FROM orders WHERE ts::DATE = DATE '2026-11-03'", [], 1000, 2),
        ("FROM orders WHERE ts >= ? - INTERVAL 1 DAY AND ts < ?", 2 * [START + dt.timedelta(days=3)], 1000, 2),
        ("SELECT '\u00e9', * FROM orders WHERE id IN ($b, $a, 7, 8, 9, 10, 11)", {"a": 5, "b": 7500}, 7, 2),
        ("WITH c AS (FROM orders WHERE id < 500) FROM c JOIN range(3) r(n) ON n = id % 100", [], 15, 1),
        (
            "FROM (FROM orders WHERE id < ?) SELECT id + ? WHERE ts < ? LIMIT ?",
            [900, 7000, dt.datetime.max, 950],
            900,
            1,
        ),
        ("WITH c AS (FROM orders WHERE ts < '2026-11-01 12:00') SELECT count(*), sum(amount) FROM c", [], 1, 1),
        ("SELECT text, sum(amount) FROM orders JOIN range(9) r(id) USING (id) WHERE id < 5 GROUP BY 1", [], 2, 1),
        ("FROM orders WHERE token = ?", [uuid.UUID(int=2**127)], 1000, 2),
        ("FROM orders WHERE try_cast(id AS TINYINT) <> 100 AND ts < DATE '2026-11-01' + 1", [], 127, 2),
        ("SELECT max(ts) FROM orders", [], 1, 1),
        ("FROM orders ORDER BY ts DESC LIMIT 20", [], 20, 1),
        ("FROM orders WHERE unsigned > 1 AND text <> 'a' ORDER BY ts DESC LIMIT 20", [], 20, 2),
        ("FROM orders WHERE ts > now() + INTERVAL 100 YEAR", [], 0, 0),
    ],
)
def test_reads_only_needed_blocks(
    orders: varve.Database,
    page_row_counts: list[int],
    query: str,
    parameters: list[object],
    row_count: int,
    max_block_count: int,
) -> None:
    assert orders.sql(query, parameters).to_arrow().num_rows == row_count
    assert len(page_row_counts) <= max_block_count


@pytest.mark.parametrize(
    ("query", "max_block_count"),
    [
        ("FROM events JOIN calendar ON ts::DATE = day WHERE label = 'day-7'", 4),
        ("FROM calendar, events WHERE ts::DATE = day AND label = 'day-7'", 4),
        ("FROM events WHERE number IN (SELECT number FROM calendar WHERE label = 'day-7')", 2),
    ],
)
def test_keys_of_a_small_table_skip_blocks(
    database: varve.Database, page_row_counts: list[int], query: str, max_block_count: int
) -> None:
    days = [START + dt.timedelta(days=number) for number in range(20)]
    for number, day in enumerate(days):
        database.get_table("events").append(pa.table({"ts": [day + dt.timedelta(hours=5)], "number": [number]}))
    calendar = {"day": [day.date() for day in days], "number": pa.array(range(20), pa.int32())}
    database.get_table("calendar").append(pa.table({**calendar, "label": [f"day-{number}" for number in range(20)]}))

    assert database.sql(f"SELECT ts {query}").to_arrow()["ts"].to_pylist() == [days[7] + dt.timedelta(hours=5)]
    assert len(page_row_counts) <= max_block_count


def test_receives_only_rows_with_the_key(orders: varve.Database, page_row_counts: list[int]) -> None:
    [customer] = orders.sql("SELECT customer FROM orders WHERE id = 4321").to_arrow().column(0).to_pylist()
    assert orders.sql("SELECT id, payload FROM orders WHERE customer = ?", [customer]).to_arrow()["id"].to_pylist() == [
        4321
    ]
    assert sum(page_row_counts) == 2


def test_scans_with_a_filter(orders: varve.Database, cluster: LocalCluster, page_row_counts: list[int]) -> None:
    snapshot = orders.get_snapshot()
    predicate = "TS::DATE = '2026-11-02' AND orders.id % 500 = 0 -- comment"
    assert snapshot.scan_table("orders", ["id"], filter=predicate).read_all().to_pydict() == {"id": [1000, 1500]}
    assert len(page_row_counts) <= 2

    async def read_rows() -> varve.Rows:
        async with varve.aio.connect(cluster.endpoints) as client:
            return await (await client.get_database("skipping").get_snapshot()).read_table("orders", filter=predicate)

    assert asyncio.run(read_rows()).to_arrow().schema == snapshot.get_schema("orders")
    assert snapshot.read_table("orders", [], filter="number = 'nan'").to_arrow().num_rows == BLOCK_ROW_COUNT
    for invalid in ("missing = 1", "id IN (SELECT 1)", "sum(id) > 0", "true) OR (true", "true; SELECT 1"):
        with pytest.raises(duckdb.Error):
            snapshot.read_table("orders", filter=invalid)


def test_skipping_changes_no_answer(orders: varve.Database) -> None:
    generator = random.Random(2)
    reference = duckdb.connect(config={"autoinstall_known_extensions": False})
    reference.from_arrow(orders.get_snapshot().read_table("orders").to_arrow()).create("orders")
    reference.execute("SET TimeZone = 'UTC'; PRAGMA disable_optimizer")
    for _ in range(120):
        name = generator.choice(list(VALUES))
        first, second = generator.choices([value for value in VALUES[name][1] if value is not None], k=2)
        casts = {"text": " COLLATE NOCASE", "day": "::TIMESTAMPTZ", "instant": "::DATE", "token": "::VARCHAR::UUID"}
        cast = casts.get(name, "::FLOAT")
        operand = generator.choice([name, name, name + cast])
        clauses: list[tuple[str, list[object]]] = [
            (f"WHERE {operand} {generator.choice(['=', '<', '<=', '>', '>='])} ?", [first]),
            (f"WHERE {operand} BETWEEN ? AND ? OR id = 4500", [first, second]),
            (f"WHERE {operand} IN (?, ?) AND id > ?", [first, second, 2999.5]),
            (f"ORDER BY {operand} {generator.choice(['DESC', 'ASC', 'NULLS FIRST'])}, id LIMIT ?", [30]),
            (f"WHERE {operand} {generator.choice(['=', '<', '>=', '<>'])} ? ORDER BY id DESC LIMIT 600", [first]),
        ]
        clause, parameters = generator.choice(clauses)
        query = f"SELECT count(*), sum(id)::BIGINT FROM (SELECT id FROM orders {clause})"
        expected = reference.execute(query, parameters).to_arrow_table()
        assert orders.sql(query, parameters).to_arrow() == expected, (query, parameters)
