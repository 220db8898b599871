"""Mutations that are computed from a table's latest version, and computed again after a conflict."""

import abc
import asyncio
import json
import random
import time
from collections.abc import Sequence

import xxhash

from varve._columns import ColumnBindings, TableState
from varve._job import Job, is_unrecorded_conflict
from varve._table_job import UNREACHABLE_VERSION, TableJob
from varve.errors import IdentityReusedError, VarveError, VersionExpiredError, create_rejection
from varve.results import ChangeResult
from varve.v1.commit_pb2 import Commit, CommitReceipt
from varve.v1.failure_pb2 import REFUSED, TABLE_NOT_FOUND, Failure
from varve.v1.prepare_pb2 import ChangeSchema
from varve.v1.service_pb2 import Request, Response

_MAX_ATTEMPT_COUNT = 100
_MAX_IMMEDIATE_ATTEMPT_COUNT = 16
_MAX_BACKOFF_SECONDS = 2


class Change(TableJob, abc.ABC):
    """Nodes only compute parts of the commit, so its identity and its outcomes are those of any `Job`.

    All attempts have one request id and one digest of the call's arguments. The leader therefore applies at most one,
    whatever its content, and returns that one's row count to each later attempt or run.
    """

    def __init__(self, job: Job, commit: Commit, arguments: Sequence[object]) -> None:
        """`commit` has the message, the offsets and one change that only names the table."""
        self._job = job
        self._table = commit.changes[0].table
        self._template = commit
        self._has_copied_blocks = False
        """Of the last attempt."""
        offsets = [(offset.name, offset.expected_value, offset.value) for offset in commit.offsets]
        # A key stores the digest forever, so this text must not change between releases.
        self._digest = xxhash.xxh3_128_digest(json.dumps([self._table, offsets, *arguments]).encode())

    @abc.abstractmethod
    async def _prepare_commit(self, state: TableState, commit: Commit) -> Sequence[int]:
        """Completes `commit` for the table in `state`, and returns the row counts of its `ChangeResult`."""

    async def _release_resources(self, is_applied: bool) -> None:
        """`is_applied` tells whether the commit of this run's last attempt made the version."""

    async def commit_change(self) -> ChangeResult:
        await self._job.begin_run()
        result = None
        try:
            result = await self._send_attempts()
        except IdentityReusedError as error:
            result = await self._replay_commit(error)
        finally:
            await self._release_resources(result is not None and not result.replayed)
        return result

    def _check_table_exists(self, state: TableState) -> None:
        if not state.metadata:
            message = f"Table '{self._table}' does not exist in version {state.version}"
            raise create_rejection(Failure(code=TABLE_NOT_FOUND, outcome_class=REFUSED, message=message))

    async def _send_attempts(self) -> ChangeResult:
        attempt_count = 0
        while True:
            attempt_count += 1
            start_time = time.monotonic()
            try:
                request = await self._job.run_step(self._create_request())
            except VarveError:
                raise
            except Exception as error:
                # Such as an invalid predicate. An earlier attempt or run may have committed under another schema.
                if self._job.is_repeatable or attempt_count > 1:
                    await self._job.check_uncommitted(error)
                raise
            response = await self._job.send_attempt(request)
            if not is_unrecorded_conflict(response.failure) or attempt_count == _MAX_ATTEMPT_COUNT:
                return await self._finish_run(request, response)
            if not self._has_copied_blocks and attempt_count <= _MAX_IMMEDIATE_ATTEMPT_COUNT:
                # The next attempt copies nothing either. A delay would only favor the writers that came later.
                continue
            # Of the writers that start an attempt on one block together, only one can succeed.
            max_delay = min(_MAX_BACKOFF_SECONDS, (time.monotonic() - start_time) * min(attempt_count - 1, 8))
            await asyncio.sleep(random.uniform(0, max_delay))

    async def _create_request(self) -> Request:
        remaining_count = _MAX_ATTEMPT_COUNT
        while True:
            request = Request(commit=self._template)
            try:
                row_counts = await self._prepare_commit(await self._read_latest_table(), request.commit)
            except VersionExpiredError:
                if (remaining_count := remaining_count - 1) == 0:
                    raise
                continue
            request.job.retries_conflicts = True
            request.job.summary.arguments_digest = self._digest
            request.job.summary.result.extend(row_counts)
            return request

    async def _finish_run(self, request: Request, response: Response) -> ChangeResult:
        receipts = []

        async def record_receipt(receipt: CommitReceipt) -> bool:
            receipts.append(receipt)
            return True

        result = await self._job.finish_run(request, response, record_receipt)
        return ChangeResult.from_commit(result, receipts[0].job)

    async def _replay_commit(self, error: IdentityReusedError) -> ChangeResult:
        """A repeated run can fail because the first has committed, as when it adds a column again."""
        summary = error.failure.existing_commit.job
        if summary.arguments_digest != self._digest:
            raise error
        replay = Request(commit=self._template)
        replay.commit.expected_version = UNREACHABLE_VERSION
        replay.job.summary.CopyFrom(summary)
        return ChangeResult.from_commit(await self._job.confirm_replay(replay, error), summary)


class SchemaChange(Change):
    def __init__(self, job: Job, bindings: ColumnBindings, commit: Commit, change: ChangeSchema) -> None:
        kind = change.WhichOneof("change")
        value = list(change.sort_key.columns) if kind == "sort_key" else getattr(change, str(kind))
        super().__init__(job, commit, [kind, change.column, value])
        self._bindings = bindings
        self._change = change
        self._new_metadata = b""

    async def _prepare_commit(self, state: TableState, commit: Commit) -> Sequence[int]:
        self._check_table_exists(state)
        if not self._change.added_type:
            self._bindings.check_names([self._change.column, *self._change.sort_key.columns], state)
        self._change.table_metadata = state.metadata
        change = commit.changes[0]
        change.metadata = (await self._send_read(Request(change_schema=self._change))).changed_table.metadata
        change.expected_metadata = state.metadata
        change.metadata_required = True
        self._new_metadata = change.metadata
        return [0]

    async def _release_resources(self, is_applied: bool) -> None:
        if is_applied and (self._change.added_type or self._change.new_name):
            self._bindings.record_assigned_name(self._change.new_name or self._change.column, self._new_metadata)
