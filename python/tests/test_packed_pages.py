"""Scans whose pages join blocks with different encodings, nulls, marks and stored types."""

import random
from decimal import Decimal

import pyarrow as pa
import pytest

import varve

SCHEMA = pa.schema(
    {
        "id": pa.int64(),
        "tiny": pa.int8(),
        "unsigned": pa.uint32(),
        "large": pa.uint64(),
        "single": pa.float32(),
        "flag": pa.bool_(),
        "day": pa.date32(),
        "time": pa.timestamp("us"),
        "short": pa.decimal128(4, 1),
        "price": pa.decimal128(18, 2),
        "text": pa.string(),
        "data": pa.binary(),
    }
)


def create_integers(generator: random.Random, count: int, minimum: int, maximum: int) -> list[int | None]:
    """Returns constant, ascending, descending, repeating or extreme values, with any share of nulls."""
    start, step = generator.randint(minimum, maximum), generator.choice([0, 1, -3, 100_000])
    choices = generator.choice([[minimum, maximum, 0], [generator.randint(minimum, maximum) for _ in range(50)], None])
    null_share = generator.choice([0, 0, 0.1, 1])
    values = (
        generator.choice(choices) if choices else minimum + (start + step * index) % (maximum - minimum + 1)
        for index in range(count)
    )
    return [None if generator.random() < null_share else value for value in values]


def create_rows(generator: random.Random, ids: list[int]) -> pa.Table:
    def draw(minimum: int, maximum: int) -> list[int | None]:
        return create_integers(generator, len(ids), minimum, maximum)

    columns = [
        ids,
        draw(-128, 127),
        draw(0, 2**32 - 1),
        draw(0, 2**64 - 1),
        draw(-(2**20), 2**20),
        [None if value is None else bool(value) for value in draw(0, 1)],
        draw(-50_000, 50_000),
        draw(-(2**55), 2**55),
        [None if value is None else Decimal(value).scaleb(-1) for value in draw(-9999, 9999)],
        [None if value is None else Decimal(value).scaleb(-2) for value in draw(1 - 10**18, 10**18 - 1)],
        [None if value is None else "\u00e9" * (value % 20) + str(value or "") for value in draw(0, 10**9)],
        [None if value is None else value.to_bytes(4)[value % 5 :] for value in draw(0, 2**32 - 1)],
    ]
    return pa.table(columns, schema=SCHEMA)


@pytest.mark.parametrize("seed", range(3))
def test_scans_and_queries_return_the_written_values(database: varve.Database, seed: int) -> None:
    generator = random.Random(seed)
    table = database.get_table("t")
    parts: list[pa.Table] = []
    for count in (3000, 1, 2500, 40, 4000, 3000):
        first_id = sum(map(len, parts))
        rows = create_rows(generator, list(range(first_id, first_id + count)))
        parts.append(rows.drop_columns(["text", "price"]) if count == 2500 else rows)
        last_version = table.append(parts[-1]).version
    original = pa.concat_tables(parts, promote_options="default")
    corrected_ids = sorted(generator.sample(range(len(original)), 30))
    corrections = create_rows(generator, corrected_ids)
    table.upsert(corrections, key=["id"])
    kept_ids = sorted(set(range(len(original))) - set(corrected_ids))
    expected = pa.concat_tables([original.take(kept_ids), corrections])

    assert database.get_snapshot().read_table("t").to_arrow().equals(expected)
    assert database.sql("FROM t").to_arrow().equals(expected)
    for row in generator.sample(range(len(expected)), 3):
        found = database.sql("FROM t WHERE id = ?", [expected["id"][row].as_py()]).to_arrow()
        assert found.equals(expected.slice(row, 1))
    changes = table.read_changes(last_version).to_arrow()
    assert changes.select(SCHEMA.names).equals(pa.concat_tables([original.take(corrected_ids), corrections]))
    keyed_changes = table.read_changes(last_version, delete_columns=["ID"]).to_arrow()
    assert keyed_changes.slice(30).equals(changes.slice(30))
    assert keyed_changes["id"].equals(changes["id"])
    assert all(keyed_changes[name][:30].null_count == 30 for name in SCHEMA.names[1:])

    table.widen_column("tiny", "BIGINT")
    assert database.sql("SELECT tiny FROM t").to_arrow()["tiny"].equals(expected["tiny"].cast(pa.int64()))


def test_page_that_ends_early_continues_with_the_other_blocks(database: varve.Database) -> None:
    """The client takes the text for a tenth of each block, and so asks for more blocks than fit in one page."""
    table = database.get_table("t")
    texts = pa.array([f"{index:01000}" for index in range(20_000)])
    table.append(pa.table({"text": texts, **{f"n{index}": pa.nulls(len(texts), pa.int8()) for index in range(9)}}))
    assert database.get_snapshot().read_table("t", ["text"]).to_arrow()["text"].combine_chunks().equals(texts)
