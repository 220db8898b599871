"""Table work on a node with the smallest heap, alone and 64 calls at a time, while other commits continue.

The node exits if it runs out of memory, and the cluster has no other node.
"""

import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from local_cluster import LocalCluster

import varve

CALL_COUNT = 64
TIMEOUT_SECONDS = 600


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"), 50, 1, "--store-profile=none")
    cluster.environment["VARVE_JAVA_OPTS"] = "-Xmx128m"
    with cluster:
        yield cluster


@pytest.fixture
def database(small_cluster: LocalCluster, request: pytest.FixtureRequest) -> Iterator[varve.Database]:
    """Meanwhile, each commit to another database and each read of this one must succeed within the default timeout."""
    name = request.node.name
    is_finished = threading.Event()

    def run_neighbor() -> None:
        with varve.connect(small_cluster.endpoints) as neighbor:
            neighbor.create_database(f"{name}-neighbor")
            while not is_finished.wait(0.2):
                neighbor.get_database(f"{name}-neighbor").get_table("t").append({"id": [1]})
                neighbor.get_database(name).get_snapshot()

    with varve.connect(small_cluster.endpoints, timeout=TIMEOUT_SECONDS) as client, ThreadPoolExecutor() as executor:
        client.create_database(name)
        neighbor_result = executor.submit(run_neighbor)
        yield client.get_database(name)
        is_finished.set()
        neighbor_result.result()


def run_concurrently(call: Callable[[int], object]) -> list[object]:
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        return list(executor.map(call, range(CALL_COUNT)))


def create_range(start: int, end: int) -> pa.Array:
    return pc.cumulative_sum(pa.repeat(1, end - start), start=start - 1)


def compute_remainders(values: pa.Array, divisor: int) -> pa.Array:
    return pc.subtract(values, pc.multiply(pc.divide(values, divisor), divisor))


def create_random_values(count: int) -> pa.Array:
    return pa.Array.from_buffers(pa.int64(), count, [None, pa.py_buffer(random.Random(count).randbytes(8 * count))])


def append_range(table: varve.Table, row_count: int) -> None:
    """Its blocks are full, and hardly compress."""
    for start in range(0, row_count, 1_000_000):
        ids = create_range(start, min(row_count, start + 1_000_000))
        table.append({"id": ids, "value": create_random_values(len(ids))})


def count_rows(database: varve.Database, table: str) -> int:
    return int(database.sql(f"SELECT count(*) FROM {table}").to_arrow()[0][0].as_py())


def append_wide_blocks(database: varve.Database, table: str, block_count: int) -> pa.Table:
    """Appends equal blocks of two rows, each with 3 KB of bounds that span all keys, and returns those rows."""
    columns = {f"column_{index}": [os.urandom(16).hex(), os.urandom(16).hex()] for index in range(40)}
    rows = pa.table({"id": ["0" * 32, "f" * 32], **columns})
    snapshot = database.get_snapshot(database.get_table(table).append(rows).version)
    block = next(snapshot.list_blocks(table))
    content = snapshot.read_block(table, block.id)
    metadata = snapshot.get_table_metadata(table)
    for _ in range(block_count // 500):
        commit = database.new_commit().expect_table_metadata(table, metadata)
        for _ in range(500):
            commit.add_block(table, content, block.metadata)
        commit.commit()
    return rows


def create_branches(database: varve.Database) -> list[varve.Database]:
    """Their calls have one owner on the node, and do not conflict."""
    for index in range(CALL_COUNT):
        database.create_branch(f"b{index}")
    return [database.get_branch(f"b{index}") for index in range(CALL_COUNT)]


def test_deletes_from_full_blocks(database: varve.Database) -> None:
    append_range(database.get_table("large"), 2_000_000)
    append_range(database.get_table("t"), 220_000)
    assert database.get_table("large").delete("id % 100000 = 7").deleted_row_count == 20
    branches = create_branches(database)
    results = run_concurrently(lambda index: branches[index].get_table("t").delete(f"id = {index}").deleted_row_count)
    assert results == [1] * CALL_COUNT


def test_rewrites_of_large_rows(database: varve.Database) -> None:
    table = database.get_table("t")
    table.upsert({"id": range(240), "photo": [os.urandom(100_000) for _ in range(240)]}, key=["id"])
    assert table.delete("id % 30 = 0").deleted_row_count == 8


def test_delete_from_few_rows_of_many_columns(database: varve.Database) -> None:
    table = database.get_table("t")
    table.append({"id": range(10), **{f"c{index}": [0.5] * 10 for index in range(1000)}})
    assert table.delete("id = 1").deleted_row_count == 1


def test_scan_of_narrow_rows(database: varve.Database) -> None:
    database.get_table("t").append({"id": create_range(0, 8_000_000)})
    assert database.sql("SELECT sum(id)::BIGINT AS total FROM t").to_arrow()["total"][0].as_py() == 31_999_996_000_000


def test_queries_that_search_their_top_rows(database: varve.Database) -> None:
    append_range(database.get_table("t"), 2_000_000)
    query = "SELECT id FROM t ORDER BY id DESC LIMIT 1"
    results = run_concurrently(lambda _: database.sql(query).to_arrow().to_pylist())
    assert results == [[{"id": 1_999_999}]] * CALL_COUNT


def test_upserts_of_many_keys(database: varve.Database) -> None:
    append_range(database.get_table("t"), 400_000)
    branches = create_branches(database)

    def upsert_keys(branch: varve.Database, count: int) -> int:
        rows = {"id": create_range(0, count), "value": pa.repeat(0, count)}
        return branch.get_table("t").upsert(rows, key=["id"]).deleted_row_count

    assert upsert_keys(database, 300_000) == 300_000
    assert run_concurrently(lambda index: upsert_keys(branches[index], 20_000)) == [20_000] * CALL_COUNT


def test_upsert_whose_keys_can_never_fit_is_refused(database: varve.Database) -> None:
    with pytest.raises(varve.RejectedError, match="a quarter of its heap") as error:
        database.get_table("t").upsert({"id": create_range(0, 900_000)}, key=["id"])
    assert error.value.code == "TOO_LARGE"


def test_ordered_upserts_whose_keys_match_all_rows(database: varve.Database) -> None:
    for table, row_count in ("large", 6_000_000), ("t", 200_000):
        sensors = compute_remainders(create_range(0, row_count), 100)
        database.get_table(table).append({"sensor": sensors, "time": sensors})
    branches = create_branches(database)

    def upsert_rows(branch: varve.Database, table: str) -> tuple[int, int]:
        rows = {"sensor": create_range(0, 100), "time": pa.repeat(89, 100)}
        result = branch.get_table(table).upsert(rows, key=["sensor"], order_column="time")
        return result.deleted_row_count, result.skipped_row_count

    assert upsert_rows(database, "large") == (5_400_000, 10)
    assert run_concurrently(lambda index: upsert_rows(branches[index], "t")) == [(180_000, 10)] * CALL_COUNT


def test_upserts_into_many_blocks(database: varve.Database) -> None:
    rows = append_wide_blocks(database, "t", 30_000).slice(0, 1).set_column(0, "id", [["5" * 32]])
    assert database.get_table("t").upsert(rows, key=["id"]).deleted_row_count == 0
    assert count_rows(database, "t") == 60_003


def test_changes_of_undeclared_deletes(database: varve.Database) -> None:
    large, small = database.get_table("large"), database.get_table("t")
    append_range(large, 4_000_000)
    version = large.delete("id % 50 = 0").version
    assert large.read_changes(version - 1).to_arrow()["id"].sort() == pa.chunked_array([range(0, 4_000_000, 50)])
    small.append({"id": create_range(0, 120_000)})
    version = small.delete("id % 2 = 0").version
    assert run_concurrently(lambda _: len(small.read_changes(version - 1).to_arrow())) == [60_000] * CALL_COUNT


def test_publications_of_many_upserts(database: varve.Database) -> None:
    branches = create_branches(database)

    def upsert_keys(index: int, upsert_count: int) -> None:
        for start in range(0, 2000 * upsert_count, 2000):
            branches[index].get_table(f"t{index}").upsert({"id": create_range(start, start + 2000)}, key=["id"])

    upsert_keys(0, 240)
    run_concurrently(lambda index: upsert_keys(index, 3))
    run_concurrently(lambda index: database.publish_branch(f"b{index}"))
    assert (len(database.list_tables()), count_rows(database, "t0")) == (CALL_COUNT, 480_000)


def test_automatic_compaction(small_cluster: LocalCluster, database: varve.Database) -> None:
    append_wide_blocks(database, "wide", 5000)
    table = database.get_table("sorted")
    table.append({"id": [0], "value": [0]})
    table.set_sort_key(["value"])
    append_range(table, 2_000_000)
    unsorted_ids = {block.id for block in database.get_snapshot().list_blocks("sorted")}
    small_cluster.run_command("policy", "set", database.name, "--compact", "auto")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        snapshot = database.get_snapshot()
        remaining_ids = unsorted_ids & {block.id for block in snapshot.list_blocks("sorted")}
        if len(list(snapshot.list_blocks("wide"))) < 100 and len(remaining_ids) < 4:
            break
        assert time.monotonic() < deadline
        time.sleep(0.5)
    assert (count_rows(database, "wide"), count_rows(database, "sorted")) == (10_002, 2_000_001)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The rewrite needs 33 MiB for 1,000 columns")
def test_retention_rewrites_few_rows_of_many_columns(small_cluster: LocalCluster, database: varve.Database) -> None:
    rows = pa.table({"id": range(400), **{f"c{index}": create_random_values(400) for index in range(1000)}})
    table = database.get_table("t")
    [marked_id] = table.append(rows).block_ids
    table.upsert(rows.slice(1, 1), key=["id"])
    small_cluster.run_command("policy", "set", database.name, "--retain", "3s")
    deadline = time.monotonic() + 30
    while marked_id in {block.id for block in database.get_snapshot().list_blocks("t")}:
        assert time.monotonic() < deadline
        time.sleep(0.5)
