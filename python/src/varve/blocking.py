"""The blocking interface. Each class runs the code of the class with its name in `varve.aio`."""

import functools
from collections.abc import Awaitable, Callable, Iterator, Sequence
from datetime import datetime
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

import pyarrow as pa

from varve import aio
from varve._call import CommitFuture
from varve._connection import FilePath
from varve._iterators import ResultIterator
from varve._runner import BlockingRunner, complete_coroutine
from varve.aio.client import create_session
from varve.aio.commit import CommitChanges
from varve.results import BlockInfo, CommitResult, VersionInfo

_P = ParamSpec("_P")
_T = TypeVar("_T")


class _Wrapper(Generic[_T]):
    def __init__(self, delegate: _T) -> None:
        self._delegate = delegate


def _make_blocking(method: Callable[Concatenate[Any, _P], Awaitable[_T]]) -> Callable[Concatenate[Any, _P], _T]:
    @functools.wraps(method)
    def call_method(wrapper: _Wrapper[object], /, *arguments: _P.args, **options: _P.kwargs) -> _T:
        return complete_coroutine(method(wrapper._delegate, *arguments, **options))

    return call_method


class Snapshot(_Wrapper[aio.Snapshot]):
    """One version of a database. It holds no resources, and does not keep the version from expiring."""

    def __init__(self, delegate: aio.Snapshot) -> None:
        super().__init__(delegate)
        self.version = delegate.version
        self.commit_time = delegate.commit_time

    list_tables = _make_blocking(aio.Snapshot.list_tables)
    get_schema = _make_blocking(aio.Snapshot.get_schema)
    read_table = _make_blocking(aio.Snapshot.read_table)
    sql = _make_blocking(aio.Snapshot.sql)
    get_offset = _make_blocking(aio.Snapshot.get_offset)
    list_offsets = _make_blocking(aio.Snapshot.list_offsets)
    get_table_metadata = _make_blocking(aio.Snapshot.get_table_metadata)
    read_block = _make_blocking(aio.Snapshot.read_block)

    def scan_table(
        self, table: str, columns: Sequence[str] | None = None, *, filter: str | None = None
    ) -> pa.RecordBatchReader:
        """Streams the rows in order, in bounded memory. `filter` is an SQL predicate on any of the table's columns."""
        reader = self._delegate._open_table(table)
        batches = ResultIterator(self._delegate._scan_rows(reader, columns, filter))
        return pa.RecordBatchReader.from_batches(complete_coroutine(reader.get_schema(columns)), batches)

    def list_blocks(self, table: str) -> Iterator[BlockInfo]:
        return ResultIterator(self._delegate.list_blocks(table))


class Table(_Wrapper[aio.Table]):
    """A handle to a typed table, which need not exist. It is thread-safe and holds no resources."""

    @property
    def name(self) -> str:
        return self._delegate.name

    append = _make_blocking(aio.Table.append)
    append_async = _make_blocking(aio.Table._start_append)
    upsert = _make_blocking(aio.Table.upsert)
    replace = _make_blocking(aio.Table.replace)
    delete = _make_blocking(aio.Table.delete)
    read_changes = _make_blocking(aio.Table.read_changes)
    add_column = _make_blocking(aio.Table.add_column)
    widen_column = _make_blocking(aio.Table.widen_column)
    rename_column = _make_blocking(aio.Table.rename_column)
    drop_column = _make_blocking(aio.Table.drop_column)
    set_sort_key = _make_blocking(aio.Table.set_sort_key)


class CommitBuilder(CommitChanges):
    """Collects changes to any number of tables, and commits them as one version, once. It is not thread-safe."""

    def commit(self, *, timeout: float | None = None) -> CommitResult:
        """Returns once the version is durable."""
        return complete_coroutine(self._runner.run_mutation(*self._create_mutation(timeout)))

    def commit_async(self, *, timeout: float | None = None) -> CommitFuture:
        return complete_coroutine(self._runner.start_mutation(*self._create_mutation(timeout)))


class Database(_Wrapper[aio.Database]):
    """It is thread-safe and holds no resources."""

    @property
    def name(self) -> str:
        return self._delegate.name

    get_offset = _make_blocking(aio.Database.get_offset)
    sql = _make_blocking(aio.Database.sql)
    get_outcome = _make_blocking(aio.Database.get_outcome)
    resolve = _make_blocking(aio.Database.resolve)
    list_tables = _make_blocking(aio.Database.list_tables)
    list_tags = _make_blocking(aio.Database.list_tags)
    create_tag = _make_blocking(aio.Database.create_tag)
    delete_tag = _make_blocking(aio.Database.delete_tag)
    set_hold = _make_blocking(aio.Database.set_hold)
    delete_hold = _make_blocking(aio.Database.delete_hold)
    list_holds = _make_blocking(aio.Database.list_holds)
    restore = _make_blocking(aio.Database.restore)
    create_branch = _make_blocking(aio.Database.create_branch)
    list_branches = _make_blocking(aio.Database.list_branches)
    publish_branch = _make_blocking(aio.Database.publish_branch)
    drop_branch = _make_blocking(aio.Database.drop_branch)

    def get_branch(self, name: str) -> "Database":
        """Returns a handle that reads and writes the branch, and sends no request."""
        return Database(self._delegate.get_branch(name))

    def list_history(self, *, min_version: int = 0, max_version: int | None = None) -> Iterator[VersionInfo]:
        """Lists the retained versions of an inclusive range, the newest first."""
        return ResultIterator(self._delegate.list_history(min_version=min_version, max_version=max_version))

    def get_table(self, name: str) -> Table:
        return Table(self._delegate.get_table(name))

    def new_commit(
        self, *, idempotency_key: str | None = None, request_id: str | None = None, message: str = ""
    ) -> CommitBuilder:
        return CommitBuilder(self._delegate._runner, self.name, idempotency_key, request_id, message)

    def get_snapshot(self, selector: int | str | datetime | None = None) -> Snapshot:
        """`selector` is a version, a tag or a time. The default is the latest version."""
        return Snapshot(complete_coroutine(self._delegate.get_snapshot(selector)))


class Client(_Wrapper[aio.Client]):
    """Connections to one cluster. All threads of a process can share one client."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    create_database = _make_blocking(aio.Client.create_database)
    drop_database = _make_blocking(aio.Client.drop_database)
    close = _make_blocking(aio.Client.close)

    def generate_request_id(self) -> str:
        """See `varve.aio.Client.generate_request_id`."""
        return self._delegate.generate_request_id()

    def get_database(self, name: str) -> Database:
        """Returns a handle, and sends no request."""
        return Database(self._delegate.get_database(name))


def connect(
    endpoints: str | None = None,
    *,
    timeout: float = 30,
    tls: bool = False,
    ca_file: FilePath | None = None,
    token: str | None = None,
    token_file: FilePath | None = None,
    cluster_id: str | None = None,
) -> Client:
    """Returns a client, which connects at its first call.

    Args:
        endpoints: "varve://CLUSTER_ID@HOST:PORT,...", as `varve status` prints it. Nodes on loopback also accept plain
            "HOST:PORT,...". The default is VARVE_ENDPOINTS, or else 127.0.0.1:7400.
        timeout: for how many seconds each request is re-sent.
        tls: uses TLS with the default trust store. A token implies that, except for a loopback address.
        ca_file: uses TLS, and trusts only these PEM certificates. The default is VARVE_CACERT.
        token: the bearer token.
        token_file: a file with the token. Without either, VARVE_TOKEN_FILE or else VARVE_TOKEN applies.
        cluster_id: names the cluster apart from `endpoints`. The default is VARVE_CLUSTER_ID.
    """
    session = create_session(endpoints, timeout, tls, ca_file, token, token_file, cluster_id)
    return Client(aio.Client(BlockingRunner(session)))
