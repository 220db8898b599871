"""The client's requests stay within the limits of a node."""

import re

import pytest
from local_cluster import PROJECT_DIRECTORY

import varve
from varve import _rewrite, _router
from varve.v1.commit_pb2 import NewBlock


def read_node_limit(name: str) -> int:
    source = (PROJECT_DIRECTORY / "core/varve-protocol/src/main/java/io/varve/protocol/Limits.java").read_text()
    match = re.search(rf"int {name} = ([\d_]+)(?: << (\d+))?;", source)
    assert match
    return int(match[1]) << int(match[2] or 0)


@pytest.mark.parametrize(
    ("client_limit", "name"),
    [
        (_rewrite._MAX_DECLARED_ROW_COUNT, "MAX_DECLARED_ROWS_PER_COMMIT"),
        (_rewrite._MAX_MOVE_COUNT, "MAX_MARKED_BLOCKS_PER_COMMIT"),
        (_rewrite._MAX_MOVE_ENTRY_COUNT, "MAX_MOVE_ENTRIES_PER_COMMIT"),
        (_rewrite._MAX_INLINE_BLOCK_COUNT, "MAX_BLOCKS_PER_BATCH"),
        (_rewrite._MAX_INLINE_CONTENT_BYTES, "MAX_UNCOMPRESSED_REQUEST_BYTES"),
        (_rewrite._MAX_KEY_BYTES, "MAX_REQUEST_BYTES"),
        (_router._MAX_REQUEST_BYTES, "MAX_REQUEST_BYTES"),
    ],
)
def test_client_limit_is_within_that_of_a_node(client_limit: int, name: str) -> None:
    assert client_limit <= read_node_limit(name)


def test_blocks_that_compress_well_are_split_by_their_content() -> None:
    blocks = [NewBlock(data=bytes([index % 256]), uncompressed_size=3_600_000) for index in range(400)]
    groups = _rewrite._split_blocks(blocks)
    assert [block for group in groups for block in group] == blocks
    assert max(map(len, groups)) * 3_600_000 <= read_node_limit("MAX_UNCOMPRESSED_REQUEST_BYTES")


def test_query_with_a_filter_of_many_ranges(database: varve.Database) -> None:
    for start in range(0, 40_000, 2000):
        database.get_table("t").append({"id": range(start, start + 2000)})
    keys = ", ".join(map(str, range(0, 30_000, 20)))
    assert len(database.sql(f"SELECT id FROM t WHERE id IN ({keys})").to_arrow()) == 1500


def test_upsert_with_more_than_8_mib_of_keys(database: varve.Database) -> None:
    rows = {"id": [f"{index:0100}" for index in range(100_000)]}
    database.get_table("t").append(rows)
    assert database.get_table("t").upsert(rows, key=["id"]).deleted_row_count == 100_000
