"""Commits of raw blocks."""

from typing import Self

import pyarrow as pa
import xxhash

from varve._job import Job
from varve._runner import Mutation, Runner
from varve.results import CommitResult
from varve.v1.commit_pb2 import Commit, TableChange
from varve.v1.service_pb2 import Request


class CommitChanges:
    """The methods that the blocking and the asyncio builder share."""

    def __init__(
        self, runner: Runner, database: str, idempotency_key: str | None, request_id: str | None, message: str
    ) -> None:
        self._runner = runner
        self._identity = database, idempotency_key, request_id
        self._commit = Commit(message=message)
        self._changes: dict[str, TableChange] = {}
        self._is_started = False

    def add_block(self, table: str, content: bytes, metadata: bytes = b"") -> Self:
        """Appends a block to `table`, which is created if needed."""
        self._get_change(table).added_blocks.add(
            data=pa.compress(content, "zstd", asbytes=True),
            content_hash=xxhash.xxh3_128_digest(content),
            uncompressed_size=len(content),
            metadata=metadata,
        )
        return self

    def remove_block(self, table: str, block_id: int) -> Self:
        self._get_change(table).removed_block_ids.append(block_id)
        return self

    def set_table_metadata(self, table: str, metadata: bytes) -> Self:
        self._get_change(table).metadata = metadata
        return self

    def truncate_table(self, table: str) -> Self:
        self._get_change(table).truncate = True
        return self

    def drop_table(self, table: str) -> Self:
        self._get_change(table).drop = True
        return self

    def advance_offset(self, name: str, expected_value: int, value: int) -> Self:
        """Requires that the offset `name` is `expected_value`, and raises it to `value`."""
        self._commit.offsets.add(name=name, expected_value=expected_value, value=value)
        return self

    def reset_offset(self, name: str, expected_value: int, value: int) -> Self:
        """Like `advance_offset`, but `value` may be lower."""
        self._commit.offsets.add(name=name, expected_value=expected_value, value=value, reset=True)
        return self

    def expect_version(self, version: int) -> Self:
        self._commit.expected_version = version
        return self

    def expect_table_metadata(self, table: str, metadata: bytes) -> Self:
        self._get_change(table).expected_metadata = metadata
        return self

    def _create_mutation(self, timeout: float | None) -> tuple[Job, Mutation, int]:
        if self._is_started:
            raise RuntimeError("This builder has already committed; call new_commit for another commit")
        # A reset can lead back to its expected value, so it does not stop a repetition.
        advances_offset = any(not change.reset for change in self._commit.offsets)
        job = self._runner.create_job(*self._identity, timeout, advances_offset)
        self._is_started = True
        request = Request(commit=self._commit)
        return job, lambda: job.run_mutation(request), request.ByteSize()

    def _get_change(self, table: str) -> TableChange:
        if table not in self._changes:
            self._changes[table] = self._commit.changes.add(table=table)
        return self._changes[table]


class CommitBuilder(CommitChanges):
    """Collects changes to any number of tables, and commits them as one version, once."""

    async def commit(self, *, timeout: float | None = None) -> CommitResult:
        """Returns once the version is durable. The commit must have a key or a request id, or advance an offset."""
        return await self._runner.run_mutation(*self._create_mutation(timeout))
