"""Appends beside changes of their table's columns."""

import asyncio
from collections.abc import Callable
from decimal import Decimal

import pyarrow as pa
import pytest
from local_cluster import LocalCluster

import varve
from varve._job import Job
from varve._session import Session

SWAP = ["rename-column a c", "rename-column b a", "rename-column c b"]

ChangeScheduler = Callable[[str, list[str]], None]

# Changes precede the call, or the method of `Job` with this name.
TIMINGS = ["before_call", "begin_run", "send_attempt"]


def test_key_does_not_replay_other_decimal_with_equal_bytes(cluster: LocalCluster, database: varve.Database) -> None:
    table = database.get_table("events")
    cluster.run_command("table", "create", database.name, "events", "price=DECIMAL(10,1)")
    table.append({"price": [Decimal("1.5")]}, idempotency_key="job")
    assert table.append({"price": [1.5]}, idempotency_key="job").replayed
    cluster.run_command("table", "widen-column", database.name, "events", "price=DECIMAL(12,2)")
    for _ in range(2):
        with pytest.raises(varve.AlreadyCommittedError):
            table.append({"price": [Decimal("0.15")]}, idempotency_key="job")
        assert table.append({"price": [Decimal("1.5")]}, idempotency_key="job").replayed
        cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")


def test_key_does_not_replay_decimal_of_other_stored_type(cluster: LocalCluster, database: varve.Database) -> None:
    table = database.get_table("events")
    cluster.run_command("table", "create", database.name, "events", "price=DECIMAL(10,2)")
    cluster.run_command("table", "widen-column", database.name, "events", "price=DECIMAL(12,3)")
    frame = {"price": pa.array([Decimal(1)], pa.decimal128(10, 2))}
    assert [table.append(frame, idempotency_key="job").replayed for _ in range(2)] == [False, True]
    with pytest.raises(varve.AlreadyCommittedError):
        table.append({"price": pa.array([Decimal("0.1")], pa.decimal128(12, 3))}, idempotency_key="job")


def change_columns(cluster: LocalCluster, database: varve.Database, changes: list[str]) -> None:
    for command, *arguments in map(str.split, changes):
        if command == "expire":
            cluster.run_command("expire", database.name, "--keep-versions=1", "--yes")
        elif command == "restore":
            cluster.run_command("restore", database.name, *arguments)
        else:
            cluster.run_command("table", command, database.name, "events", *arguments)


@pytest.fixture
def table(cluster: LocalCluster, database: varve.Database) -> varve.Table:
    """A handle that has appended one row to the columns a and b."""
    cluster.run_command("table", "create", database.name, "events", "a=BIGINT", "b=BIGINT")
    handle = database.get_table("events")
    handle.append({"a": [1], "b": [2]})
    return handle


@pytest.fixture
def schedule_changes(
    cluster: LocalCluster, database: varve.Database, monkeypatch: pytest.MonkeyPatch
) -> ChangeScheduler:
    def run_changes(timing: str, changes: list[str]) -> None:
        if timing == "before_call":
            change_columns(cluster, database, changes)
            return
        method = getattr(Job, timing)

        async def call_after_changes(*arguments: object) -> object:
            monkeypatch.setattr(Job, timing, method)
            await asyncio.to_thread(change_columns, cluster, database, changes)
            return await method(*arguments)

        monkeypatch.setattr(Job, timing, call_after_changes)

    return run_changes


def read_first_column(database: varve.Database) -> list[object]:
    return list(database.get_snapshot().read_table("events").to_arrow().column(0).to_pylist())


def assert_refused(table: varve.Table, name: str, row_count: int = 1) -> None:
    with pytest.raises(varve.SchemaChangedError, match=f"took the name '{name}'") as error:
        table.append({name: [3] * row_count})
    assert error.value.code == "SCHEMA_CHANGED"


@pytest.mark.parametrize("timing", TIMINGS)
@pytest.mark.parametrize("row_count", [1, 500_000])
def test_follows_renames_and_expiry(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler, timing: str, row_count: int
) -> None:
    schedule_changes(timing, ["rename-column a c", "rename-column b d", "expire"])
    table.append({"a": [3] * row_count, "b": [4] * row_count})
    table.append({"A": [5]})
    assert read_first_column(database) == [1] + [3] * row_count + [5]


@pytest.mark.parametrize("timing", ["before_call", "send_attempt"])
@pytest.mark.parametrize(
    "changes", [SWAP, [*SWAP, "expire"], [SWAP[0], "add-column a=BIGINT"]], ids=["swap", "expired", "added"]
)
def test_refuses_name_that_another_column_took_until_table_is_opened_again(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler, timing: str, changes: list[str]
) -> None:
    schedule_changes(timing, changes)
    assert_refused(table, "a")
    database.get_table("events").append({"a": [5]})
    assert_refused(table, "a")
    assert_refused(table, "a", 500_000)
    assert read_first_column(database) == [1, None]


def test_refuses_column_that_was_added_again(table: varve.Table, schedule_changes: ChangeScheduler) -> None:
    schedule_changes("send_attempt", ["drop-column b", "add-column b=BIGINT"])
    assert_refused(table, "b")


def test_running_append_reaches_new_table_with_its_names(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler
) -> None:
    schedule_changes("before_call", SWAP[:1])
    table.append({"c": [2]})
    schedule_changes("send_attempt", ["drop", "create c=BIGINT"])
    table.append({"c": [3]})
    assert read_first_column(database) == [3]


def test_follows_no_rename_into_new_table(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler
) -> None:
    schedule_changes("before_call", SWAP[:1])
    table.append({"c": [2]})
    schedule_changes("before_call", ["drop", "create a=BIGINT"])
    with pytest.raises(varve.InvalidRequestError, match="no column 'c'"):
        table.append({"c": [3]})
    assert read_first_column(database) == []


def test_refuses_append_that_waited_for_capacity_during_swap(
    cluster: LocalCluster, database: varve.Database, table: varve.Table, monkeypatch: pytest.MonkeyPatch
) -> None:
    def get_capacity_after_swap(session: Session) -> None:
        monkeypatch.undo()
        change_columns(cluster, database, SWAP)
        database.get_table("events").append({"b": [5]})

    monkeypatch.setattr(Session, "get_pending_capacity", get_capacity_after_swap)
    with pytest.raises(varve.SchemaChangedError, match="took the name 'a'"):
        table.append(pa.table({"a": [3]}))
    assert read_first_column(database) == [1, 5]


@pytest.mark.parametrize("timing", ["before_call", "begin_run"])
@pytest.mark.parametrize("row_count", [1, 500_000])
def test_first_append_binds_the_names_that_it_finds(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler, timing: str, row_count: int
) -> None:
    schedule_changes(timing, [*SWAP, "expire"])
    reopened = database.get_table("events")
    reopened.append({"b": [3] * row_count})
    schedule_changes("before_call", SWAP)
    assert_refused(reopened, "b")
    assert read_first_column(database) == [1] + [3] * row_count


@pytest.mark.parametrize("is_replayed", [False, True])
def test_first_append_with_cached_schema_binds_its_names(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler, is_replayed: bool
) -> None:
    table.append({"a": [2]}, idempotency_key="first" if is_replayed else "other")
    reopened = database.get_table("events")
    assert reopened.append({"a": [2]}, idempotency_key="first").replayed == is_replayed
    schedule_changes("before_call", SWAP)
    assert_refused(reopened, "a")


@pytest.mark.parametrize("changes", [["restore --at-version=2"], [*SWAP, "expire"]], ids=["restore", "expired"])
@pytest.mark.parametrize("row_count", [1, 500_000])
def test_return_to_original_names_suits_only_the_handle_that_bound_them(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler, changes: list[str], row_count: int
) -> None:
    schedule_changes("before_call", SWAP)
    reopened = database.get_table("events")
    reopened.append(pa.schema({"a": pa.int64()}).empty_table())
    schedule_changes("begin_run", changes)
    assert_refused(reopened, "a", row_count)
    table.append({"a": [5]}, idempotency_key="job")
    assert read_first_column(database) == [1, 5]


def test_refuses_restore_of_column_whose_name_was_taken(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler
) -> None:
    schedule_changes("before_call", [SWAP[0], "add-column a=BIGINT"])
    reopened = database.get_table("events")
    reopened.append({"a": [3]})
    schedule_changes("before_call", ["restore --at-version=2"])
    assert_refused(reopened, "a")


def test_new_handle_refuses_name_that_was_renamed(
    database: varve.Database, table: varve.Table, schedule_changes: ChangeScheduler
) -> None:
    schedule_changes("before_call", SWAP[:1])
    with pytest.raises(varve.InvalidRequestError, match="no column 'a'"):
        database.get_table("events").append({"a": [1]})


def test_refuses_to_change_column_that_took_a_bound_name(
    cluster: LocalCluster, database: varve.Database, table: varve.Table
) -> None:
    change_columns(cluster, database, SWAP)
    changes: list[Callable[[], object]] = [
        lambda: table.drop_column("A"),
        lambda: table.rename_column("a", "d"),
        lambda: table.widen_column("a", "HUGEINT"),
        lambda: table.set_sort_key(["a"]),
    ]
    for change in changes:
        with pytest.raises(varve.SchemaChangedError):
            change()
    assert database.sql("FROM events").to_arrow().to_pydict() == {"b": [1], "a": [2]}


def test_changes_column_that_the_handle_itself_named(database: varve.Database, table: varve.Table) -> None:
    table.rename_column("a", "c")
    with pytest.raises(varve.InvalidRequestError):
        table.drop_column("a")
    table.rename_column("b", "a")
    table.drop_column("a")
    assert database.sql("FROM events").to_arrow().to_pydict() == {"c": [1]}


def test_predicate_follows_rename(database: varve.Database, table: varve.Table) -> None:
    table.append({"a": [5, 6], "b": [0, 0]})
    database.get_table("events").rename_column("a", "c")

    assert table.replace({"a": [7]}, where="A = 5").deleted_row_count == 1
    assert table.delete("events.a = 6 AND c = 6").deleted_row_count == 1
    assert sorted(map(str, read_first_column(database))) == ["1", "7"]
