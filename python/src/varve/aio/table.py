"""Appends to a typed table."""

import functools
from collections.abc import Mapping

from varve._append import Append, MetadataCache, RefusedAppend
from varve._arrow import is_small_frame
from varve._call import CommitFuture
from varve._columns import ColumnBindings
from varve._frames import Frame
from varve._job import Job
from varve._runner import Runner
from varve.results import CommitResult
from varve.v1.commit_pb2 import Commit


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
        commit = Commit(message=message)
        commit.changes.add(table=self.name)
        for name, (expected_value, value) in sorted((offsets or {}).items()):
            commit.offsets.add(name=name, expected_value=expected_value, value=value)
        try:
            return Append(job, self._cache, self._bindings, commit, frame)
        except (TypeError, ValueError) as error:
            if not job.is_repeatable:
                raise
            return RefusedAppend(job, commit, error)
