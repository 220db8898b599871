"""Changes a typed table."""

import functools
from collections.abc import Mapping, Sequence
from typing import TypedDict, Unpack

from varve._append import Append, MetadataCache, RefusedAppend
from varve._arrow import is_small_frame
from varve._call import CommitFuture
from varve._change import SchemaChange
from varve._changed_rows import read_changed_rows
from varve._columns import ColumnBindings
from varve._frames import Frame
from varve._job import Job
from varve._rewrite import Rewrite
from varve._runner import Runner
from varve.results import ChangeResult, CommitResult
from varve.rows import Rows
from varve.v1.commit_pb2 import Commit
from varve.v1.prepare_pb2 import ChangeSchema, SortKey


class WriteOptions(TypedDict, total=False):
    """The keyword arguments of `Table.append`."""

    idempotency_key: str | None
    request_id: str | None
    offsets: Mapping[str, tuple[int, int]] | None
    message: str
    timeout: float | None


class Table:
    """A handle to a typed table, which need not exist. It is thread-safe and holds no resources.

    The handle binds a column name to its column when it first appends to that name. Later appends follow a rename of
    that column. If another column takes the name, they raise `SchemaChangedError`, and only a new handle can use it.
    """

    def __init__(self, runner: Runner, cache: MetadataCache, database: str, name: str) -> None:
        self.name = name
        self._runner = runner
        self._cache = cache
        self._database = database
        self._bindings = ColumnBindings(name)

    async def append(
        self,
        frame: Frame,
        *,
        idempotency_key: str | None = None,
        request_id: str | None = None,
        offsets: Mapping[str, tuple[int, int]] | None = None,
        message: str = "",
        timeout: float | None = None,
    ) -> CommitResult:
        """Appends the rows of `frame` as one version, and creates the table if it is absent.

        Args:
            frame: pyarrow, pandas or polars data with any of the table's columns, in any order.
            idempotency_key: names the job. A later append of the same rows returns the first one's result.
            request_id: an id from `generate_request_id` that the caller saved, with the same effect.
            offsets: the expected value and the new value of each offset that the commit advances.
            message: the text that the history shows.
            timeout: the seconds after which the call stops sending, and raises `UncertainOutcomeError` if the rows may
                have been committed.

        With `varve.aio`, one of `idempotency_key`, `request_id` and `offsets` is required.
        """
        job = self._runner.create_job(self._database, idempotency_key, request_id, timeout, bool(offsets))
        create_append = functools.partial(self._create_append, job, frame, offsets, message)
        if is_small_frame(frame):
            # In each of many calling threads, the conversion would cost a dozen thread switches.
            return await self._runner.run_mutation(job, lambda: create_append().commit_rows())
        append = await self._runner.run_function(create_append)
        return await self._runner.run_mutation(job, append.commit_rows, append.byte_count)

    async def upsert(
        self, frame: Frame, key: Sequence[str], *, order_column: str | None = None, **options: Unpack[WriteOptions]
    ) -> ChangeResult:
        """Like `append`, but each row replaces all rows that have its values in the columns `key`.

        A row is skipped if the table or `frame` has one with its key and a greater value in `order_column`.
        """
        return await self._rewrite_rows(_check_frame(frame), key or (), None, options, order_column)

    async def replace(self, frame: Frame, where: str, **options: Unpack[WriteOptions]) -> ChangeResult:
        """Like `append`, but the same version deletes the existing rows for which the SQL predicate `where` is true."""
        return await self._rewrite_rows(_check_frame(frame), None, _check_predicate(where), options)

    async def delete(self, where: str, **options: Unpack[WriteOptions]) -> ChangeResult:
        """Deletes the rows for which the SQL predicate `where` is true. It takes the options of `append`."""
        return await self._rewrite_rows(None, None, _check_predicate(where), options)

    async def read_changes(
        self, from_version: int, to_version: int | None = None, *, delete_columns: Sequence[str] | None = None
    ) -> Rows:
        """Returns the rows that the versions after `from_version` inserted or deleted, by default up to the latest.

        The columns `_change` and `_version` come first. The result's `version` is the next call's `from_version`. It
        raises `InvalidRequestError` if one of the versions restored the database, or truncated or dropped the table.
        With `delete_columns`, such as a key, the other columns of deleted rows are null and are not fetched.
        """
        return await read_changed_rows(
            self._runner, self._database, self.name, from_version, to_version, delete_columns
        )

    async def add_column(self, name: str, sql_type: str, **options: Unpack[WriteOptions]) -> CommitResult:
        """Adds a last column, which is null in existing rows. No change of the schema rewrites a block."""
        type_name = await self._runner.run_function(lambda: _normalize_type(sql_type))
        return await self._change_schema(ChangeSchema(column=name, added_type=type_name), options)

    async def widen_column(self, name: str, sql_type: str, **options: Unpack[WriteOptions]) -> CommitResult:
        """Gives a column a type that holds every value of its own."""
        type_name = await self._runner.run_function(lambda: _normalize_type(sql_type))
        return await self._change_schema(ChangeSchema(column=name, widened_type=type_name), options)

    async def rename_column(self, old_name: str, new_name: str, **options: Unpack[WriteOptions]) -> CommitResult:
        return await self._change_schema(ChangeSchema(column=old_name, new_name=new_name), options)

    async def drop_column(self, name: str, **options: Unpack[WriteOptions]) -> CommitResult:
        """Hides a column. Its values stay in each block until that is rewritten."""
        return await self._change_schema(ChangeSchema(column=name, drop=True), options)

    async def set_sort_key(self, columns: Sequence[str], **options: Unpack[WriteOptions]) -> CommitResult:
        """Makes later compactions sort rows by `columns`. An empty list removes the sort key."""
        sort_key = SortKey(columns=[columns] if isinstance(columns, str) else columns)
        return await self._change_schema(ChangeSchema(sort_key=sort_key), options)

    async def _change_schema(self, change: ChangeSchema, options: WriteOptions) -> CommitResult:
        job, commit = self._create_job(options)
        return await self._runner.run_mutation(job, SchemaChange(job, self._bindings, commit, change).commit_change)

    async def _rewrite_rows(
        self,
        frame: Frame | None,
        key: Sequence[str] | None,
        predicate: str | None,
        options: WriteOptions,
        order_column: str | None = None,
    ) -> ChangeResult:
        job, commit = self._create_job(options)
        create_rewrite = functools.partial(
            Rewrite, job, self._runner.session, self._bindings, commit, frame, key, order_column, predicate
        )
        try:
            rewrite = await self._runner.run_function(create_rewrite)
        except (TypeError, ValueError) as error:
            if job.is_repeatable:
                await self._runner.run_mutation(job, RefusedAppend(job, commit, error).commit_rows)
            raise
        result = await self._runner.run_mutation(job, rewrite.commit_change, rewrite.byte_count)
        assert isinstance(result, ChangeResult)
        return result

    def _create_job(self, options: WriteOptions) -> tuple[Job, Commit]:
        if unknown_names := options.keys() - WriteOptions.__optional_keys__:
            raise TypeError(f"Unexpected keyword arguments {sorted(unknown_names)}")
        key, request_id, offsets = options.get("idempotency_key"), options.get("request_id"), options.get("offsets")
        job = self._runner.create_job(self._database, key, request_id, options.get("timeout"), bool(offsets))
        return job, self._create_commit(offsets, options.get("message", ""))

    def _create_commit(self, offsets: Mapping[str, tuple[int, int]] | None, message: str) -> Commit:
        commit = Commit(message=message)
        commit.changes.add(table=self.name)
        for name, (expected_value, value) in sorted((offsets or {}).items()):
            commit.offsets.add(name=name, expected_value=expected_value, value=value)
        return commit

    async def _start_append(
        self,
        frame: Frame,
        *,
        idempotency_key: str | None = None,
        request_id: str | None = None,
        offsets: Mapping[str, tuple[int, int]] | None = None,
        message: str = "",
        timeout: float | None = None,
    ) -> CommitFuture:
        """Like `append`, but returns once it has copied `frame`. Concurrent appends commit in any order."""
        job = self._runner.create_job(self._database, idempotency_key, request_id, timeout, bool(offsets))
        append = self._create_append(job, frame, offsets, message)
        return await self._runner.start_mutation(job, append.commit_rows, append.byte_count)

    def _create_append(
        self, job: Job, frame: Frame, offsets: Mapping[str, tuple[int, int]] | None, message: str
    ) -> Append | RefusedAppend:
        commit = self._create_commit(offsets, message)
        try:
            return Append(job, self._cache, self._bindings, commit, frame)
        except (TypeError, ValueError) as error:
            if not job.is_repeatable:
                raise
            return RefusedAppend(job, commit, error)


def _check_frame(frame: Frame | None) -> Frame:
    if frame is None:
        raise TypeError("frame is None; expected a data frame")
    return frame


def _check_predicate(where: object) -> str:
    if not isinstance(where, str):
        raise TypeError(f"where is a {type(where).__name__}; expected the text of an SQL predicate")
    return where


def _normalize_type(sql_type: str) -> str:
    from varve._duckdb import normalize_type

    return normalize_type(sql_type)
