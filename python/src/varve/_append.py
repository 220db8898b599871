"""Appends Arrow data, which nodes encode as blocks."""

import asyncio
import contextlib
import functools
import json
from collections import OrderedDict

import xxhash

from varve._arrow import (
    compute_max_row_count,
    convert_frame,
    describe_schema,
    read_column_widths,
    read_decimal_scales,
    rename_columns,
    serialize_chunks,
    split_chunk,
)
from varve._columns import ColumnBindings, TableState
from varve._fingerprint import compute_fingerprint
from varve._frames import Frame, RefusedIndexError, omit_series_index
from varve._job import Job, is_unrecorded_conflict
from varve._table_job import UNREACHABLE_VERSION, TableJob, add_staged_block
from varve.errors import (
    IdentityReusedError,
    RejectedError,
    SchemaChangedError,
    VersionExpiredError,
)
from varve.results import CommitResult
from varve.v1 import failure_pb2 as failures
from varve.v1.commit_pb2 import Commit, CommitReceipt, TableChange, TransactionHandle
from varve.v1.read_pb2 import ListHistory
from varve.v1.rows_pb2 import EncodedRows, EncodeRows
from varve.v1.service_pb2 import Request, Response
from varve.v1.transaction_pb2 import Batch, StageBatch

_MAX_CACHED_TABLE_COUNT = 20_000
_STAGING_CONCURRENCY = 8


@functools.lru_cache(256)
def _encode_arguments(table: str, columns: tuple[str, ...], offsets: tuple[tuple[str, int, int], ...]) -> bytes:
    """A key stores the digest forever, so this text must not change between releases."""
    return json.dumps(["append", table, columns, offsets]).encode()


def _describe_call(commit: Commit, columns: tuple[str, ...]) -> bytes:
    offsets = tuple((offset.name, offset.expected_value, offset.value) for offset in commit.offsets)
    return _encode_arguments(commit.changes[0].table, columns, offsets)


async def _replay_commit(
    job: Job, commit: Commit, fingerprints: list[list[int]], error: IdentityReusedError
) -> CommitResult:
    """Raises `error` unless its commit has one of `fingerprints`."""
    summary = error.failure.existing_commit.job
    if list(summary.result) not in fingerprints:
        raise error
    replay = Request(commit=commit)
    replay.commit.expected_version = UNREACHABLE_VERSION
    replay.job.summary.CopyFrom(summary)
    return await job.confirm_replay(replay, error)


class MetadataCache:
    """The last known metadata of tables. The leader refuses a commit that names stale metadata."""

    def __init__(self) -> None:
        self._entries: OrderedDict[tuple[str, str], TableState] = OrderedDict()

    def get_state(self, database: str, table: str) -> TableState:
        return self._entries.get((database, table)) or TableState()

    def set_state(self, database: str, table: str, state: TableState) -> None:
        self._entries[database, table] = state
        if len(self._entries) > _MAX_CACHED_TABLE_COUNT:
            self._entries.popitem(last=False)


class RefusedAppend:
    """A repeatable call whose frame cannot be converted. An earlier release may have committed it."""

    byte_count = 0

    def __init__(self, job: Job, commit: Commit, error: Exception) -> None:
        self._job = job
        self._commit = commit
        self._error = error
        self._fingerprints: list[list[int]] = []
        if isinstance(error, RefusedIndexError) and error.rows is not None:
            with contextlib.suppress(TypeError, ValueError):
                rows = convert_frame(error.rows)
                self._fingerprints.append(compute_fingerprint(_describe_call(commit, tuple(rows.schema.names)), rows))

    async def commit_rows(self) -> CommitResult:
        await self._job.begin_run()
        try:
            await self._job.check_uncommitted(self._error)
        except IdentityReusedError as error:
            return await _replay_commit(self._job, self._commit, self._fingerprints, error)
        raise self._error


class Append(TableJob):
    """One chunk travels in the commit itself, and more are staged in a transaction."""

    def __init__(self, job: Job, cache: MetadataCache, bindings: ColumnBindings, commit: Commit, frame: Frame) -> None:
        self._table = commit.changes[0].table
        rows = convert_frame(frame)
        self._chunks = list(serialize_chunks(rows))
        self.byte_count = sum(map(len, self._chunks))
        self._caller_names = describe_schema(rows.schema).names
        # The names in the chunks, which follow renames.
        self._columns = self._caller_names
        self._row_count = rows.num_rows
        self._job = job
        self._cache = cache
        self._bindings = bindings
        self._commit = commit
        self._state = TableState()
        self._assumed_state: TableState | None = None
        self._request = Request()
        self._request.job.retries_conflicts = True
        arguments = _describe_call(commit, self._columns)
        self._request.job.summary.arguments_digest = xxhash.xxh3_128_digest(arguments)
        self._fingerprints: list[list[int]] = []
        if job.is_repeatable:
            self._fingerprints.append(compute_fingerprint(arguments, rows))
            self._request.job.summary.result.extend(self._fingerprints[0])
            # Release 0.3.0 committed the same call without the index.
            if (values := omit_series_index(frame, rows)) is not None:
                arguments = _describe_call(commit, tuple(values.schema.names))
                self._fingerprints.append(compute_fingerprint(arguments, values))

    async def commit_rows(self) -> CommitResult:
        await self._job.begin_run()
        try:
            result = await self._send_rows()
        except IdentityReusedError as error:
            # The leader compares encoded blocks, which also depend on the table's schema and on the chunks.
            result = await _replay_commit(self._job, self._commit, self._fingerprints, error)
        if self._assumed_state is not None:
            await self._confirm_assumption(self._assumed_state, result)
        return result

    async def _confirm_assumption(self, state: TableState, result: CommitResult) -> None:
        """Binds the names of an append that committed without a read of the table."""
        if not (result.replayed and self._job.is_repeatable):
            self._bindings.bind_names(self._caller_names, state)
        elif not self._bindings.are_bound(self._caller_names):
            # The leader did not compare the metadata. The rows are committed, so this read may fail.
            with contextlib.suppress(RejectedError):
                await self._bind_latest_names()

    async def _send_rows(self) -> CommitResult:
        if len(self._chunks) == 1:
            metadata = await self._get_known_metadata()
            if self._row_count <= compute_max_row_count(self._columns, metadata):
                return await self._finish_run(await self._send_inline_commit(metadata))
        handle = await self._job.run_step(self._begin_transaction())
        result = None
        try:
            result = await self._finish_run(await self._send_staged_commit(handle))
            return result
        finally:
            await self._end_transaction(handle, is_committed=result is not None and not result.replayed)

    async def _finish_run(self, response: Response) -> CommitResult:
        return await self._job.finish_run(self._request, response, self._has_same_rows)

    async def _has_same_rows(self, receipt: CommitReceipt) -> bool:
        """The leader compares stored bytes, which are another number after a decimal's scale has changed."""
        fingerprint = self._request.job.summary.result
        if not fingerprint or not receipt.job.result or receipt.job.result == fingerprint:
            return True
        commit = self._request.commit if self._request.HasField("commit") else self._request.commit_rows.commit
        scales = read_decimal_scales(commit.changes[0].expected_metadata)
        names = scales.keys() & map(str.lower, self._columns)
        if not names:
            return True
        try:
            committed_scales = read_decimal_scales((await self._read_table(receipt.version)).metadata)
        except VersionExpiredError:
            return False
        # Either run may have used any of a column's stored types.
        return all(len(scales[name]) == 1 and scales[name] == committed_scales.get(name) for name in names)

    async def _get_known_metadata(self) -> bytes:
        """Returns the cached metadata, unless its schema lacks one of the columns or has another under its name."""
        cached = self._cache.get_state(self._job.database, self._table)
        with contextlib.suppress(SchemaChangedError):
            self._rename_chunks(self._bindings.map_names(self._caller_names, cached))
            if cached.metadata and not self._lacks_column(cached.metadata):
                self._assumed_state = cached
                return cached.metadata
        return await self._resolve_names()

    def _lacks_column(self, metadata: bytes) -> bool:
        widths = read_column_widths(metadata)
        return bool(widths) and any(name.lower() not in widths for name in self._columns)

    async def _send_inline_commit(self, metadata: bytes) -> Response:
        operation = self._request.commit_rows
        operation.commit.CopyFrom(self._commit)
        change = operation.commit.changes[0]
        while True:
            operation.rows = self._chunks[0]
            change.expected_metadata = metadata
            response = await self._job.send_attempt(self._request)
            if not response.HasField("failure"):
                return response
            # Rows are also invalid for a stale schema that lacks one of their columns.
            if not is_unrecorded_conflict(response.failure) and response.failure.outcome_class != failures.INVALID:
                return response
            metadata = await self._resolve_names()
            if metadata == change.expected_metadata:
                return response

    async def _resolve_names(self) -> bytes:
        """Returns the latest metadata, and gives the chunks the names that their columns have there."""
        self._assumed_state = None
        self._rename_chunks(await self._job.run_step(self._bind_latest_names()))
        return self._state.metadata

    async def _bind_latest_names(self) -> tuple[str, ...]:
        await self._refresh_state()
        names = self._bindings.map_names(self._caller_names, self._state)
        self._bindings.bind_names(self._caller_names, self._state)
        return names

    def _rename_chunks(self, names: tuple[str, ...]) -> None:
        if names != self._columns:
            self._chunks = [rename_columns(chunk, names) for chunk in self._chunks]
            self._columns = names

    async def _send_staged_commit(self, handle: TransactionHandle) -> Response:
        metadata = await self._resolve_names()
        if self._row_count > (max_row_count := compute_max_row_count(self._columns, metadata)):
            self._chunks = [part for chunk in self._chunks for part in split_chunk(chunk, max_row_count)]
        batches = await self._job.run_step(self._stage_chunks(handle, metadata))
        commit, summary = self._request.commit, self._request.job.summary
        commit.CopyFrom(self._commit)
        commit.transaction.CopyFrom(handle)
        commit.batch_count = len(batches)
        change = commit.changes[0]
        for batch in batches:
            for block, row_hash in zip(batch.blocks, batch.row_hashes, strict=True):
                add_staged_block(change, block)
                summary.arguments_digest = xxhash.xxh3_128_digest(summary.arguments_digest + row_hash)
        if not metadata:
            change.metadata = batches[0].new_table_metadata
        while True:
            change.expected_metadata = metadata
            response = await self._job.send_attempt(self._request)
            if not is_unrecorded_conflict(response.failure):
                return response
            previous = self._state
            await self._job.run_step(self._refresh_state())
            metadata = self._state.metadata
            if metadata in (b"", change.expected_metadata):
                return response
            if await self._job.run_step(self._may_be_replaced(previous)):
                return response
            change.ClearField("metadata")
            commit.transaction.sequence += 1

    async def _may_be_replaced(self, earlier: TableState) -> bool:
        """A table that was replaced after `earlier` may use the staged blocks' column names for other columns."""
        version, generation = earlier.version, earlier.generation
        lacks_versions = False
        while version < self._state.version:
            listing = ListHistory(min_version=version + 1, max_version=self._state.version, oldest_first=True)
            manifests = (await self._send_read(Request(list_history=listing))).history_page.manifests
            for manifest in manifests:
                lacks_versions |= manifest.version != version + 1
                version = manifest.version
                deltas = (delta for delta in manifest.tables if delta.table == self._table)
                is_emptied = any(delta.dropped or delta.truncated for delta in deltas)
                is_covered = not manifest.restored_tables or self._table in manifest.restored_tables
                if is_emptied or (manifest.HasField("restored_version") and is_covered):
                    return True
            if not manifests:
                lacks_versions = True
                break
        return lacks_versions and not (generation and generation == self._state.generation)

    async def _stage_chunks(self, handle: TransactionHandle, metadata: bytes) -> list[EncodedRows]:
        limit = asyncio.Semaphore(_STAGING_CONCURRENCY)

        async def stage_chunk(index: int, chunk: bytes) -> EncodedRows:
            async with limit:
                encode = EncodeRows(table_metadata=metadata, rows=chunk)
                encoded = (await self._send_read(Request(encode_rows=encode))).encoded_rows
                batch = Batch(index=index, changes=[TableChange(table=self._table, added_blocks=encoded.blocks)])
                await self._send_transaction_call(Request(stage_batch=StageBatch(transaction=handle, batch=batch)))
                return encoded

        tasks = [asyncio.create_task(stage_chunk(index, chunk)) for index, chunk in enumerate(self._chunks)]
        try:
            return await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    async def _refresh_state(self) -> None:
        self._state = await self._read_latest_table()
        self._cache.set_state(self._job.database, self._table, self._state)
