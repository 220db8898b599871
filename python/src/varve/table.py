"""Appends to a typed table."""

from collections.abc import Mapping
from concurrent.futures import Future

from varve._append import Append, MetadataCache
from varve._arrow import Frame, convert_frame, serialize_chunks
from varve._job import Job
from varve._session import Session
from varve.results import CommitResult
from varve.v1.commit_pb2 import Commit


class Table:
    """A handle to a typed table, which need not exist. It is thread-safe and holds no resources."""

    def __init__(self, session: Session, cache: MetadataCache, database: str, name: str) -> None:
        self.name = name
        self._session = session
        self._cache = cache
        self._database = database

    def append(
        self,
        frame: Frame,
        *,
        idempotency_key: str | None = None,
        request_id: str | None = None,
        offsets: Mapping[str, tuple[int, int]] | None = None,
        message: str = "",
    ) -> CommitResult:
        """Appends the rows of `frame` as one version, and creates the table if it is absent.

        Args:
            frame: pyarrow, pandas or polars data with any of the table's columns, in any order.
            idempotency_key: names the job. A later append of the same rows returns the first one's result.
            request_id: an id from `generate_request_id` that the caller saved, with the same effect.
            offsets: the expected value and the new value of each offset that the commit advances.
            message: the text that the history shows.
        """
        self._session.check_thread()
        return self.append_async(
            frame, idempotency_key=idempotency_key, request_id=request_id, offsets=offsets, message=message
        ).result()

    def append_async(
        self,
        frame: Frame,
        *,
        idempotency_key: str | None = None,
        request_id: str | None = None,
        offsets: Mapping[str, tuple[int, int]] | None = None,
        message: str = "",
    ) -> Future[CommitResult]:
        """Like `append`, but returns once it has copied `frame`. Concurrent appends commit in any order."""
        job = Job(self._session.router, self._database, idempotency_key, request_id)
        commit = Commit(message=message)
        commit.changes.add(table=self.name)
        for name, (expected_value, value) in sorted((offsets or {}).items()):
            commit.offsets.add(name=name, expected_value=expected_value, value=value)
        rows = convert_frame(frame)
        chunks = list(serialize_chunks(rows))
        append = Append(job, self._cache, commit, rows.schema.names, chunks)
        return self._session.start_call(append.commit_rows, sum(map(len, chunks)))
