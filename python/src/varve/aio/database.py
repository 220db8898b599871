"""A handle to one database."""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime, timedelta

from varve._append import MetadataCache
from varve._job import Outcome, send_lookup
from varve._runner import Runner
from varve.aio.commit import CommitBuilder
from varve.aio.snapshot import Snapshot, read_offset
from varve.aio.table import Table
from varve.results import convert_time
from varve.rows import Rows
from varve.v1.read_pb2 import GetSnapshot
from varve.v1.service_pb2 import GetOutcome, Request, Resolve


class Database:
    """It is thread-safe and holds no resources."""

    def __init__(self, runner: Runner, cache: MetadataCache, name: str) -> None:
        self.name = name
        self._runner = runner
        self._cache = cache

    def get_table(self, name: str) -> Table:
        return Table(self._runner, self._cache, self.name, name)

    def new_commit(
        self, *, idempotency_key: str | None = None, request_id: str | None = None, message: str = ""
    ) -> CommitBuilder:
        return CommitBuilder(self._runner, self.name, idempotency_key, request_id, message)

    async def get_snapshot(self, selector: int | str | datetime | None = None) -> Snapshot:
        """`selector` is a version, a tag or a time. The default is the latest version."""
        if isinstance(selector, datetime):
            read = GetSnapshot(as_of_time_ms=(selector.astimezone(UTC) - convert_time(0)) // timedelta(milliseconds=1))
        else:
            read = GetSnapshot(tag=selector) if isinstance(selector, str) else GetSnapshot(version=selector)
        response = await self._runner.send_read(Request(database=self.name, get_snapshot=read))
        return Snapshot(self._runner, self.name, response.snapshot)

    async def get_offset(self, name: str) -> int:
        """Returns the latest value of an offset, which is 0 until a commit sets it."""
        return await read_offset(self._runner, self.name, name, version=None)

    async def sql(self, query: str, parameters: Sequence[object] | Mapping[str, object] = ()) -> Rows:
        """Runs `Snapshot.sql` on the latest version."""
        return await (await self.get_snapshot()).sql(query, parameters)

    async def get_outcome(self, *, idempotency_key: str | None = None, request_id: str | None = None) -> Outcome:
        """Looks up the key if there is one, and otherwise the id."""
        return await self._send_lookup(
            Request(idempotency_key=idempotency_key, request_id=request_id, get_outcome=GetOutcome())
        )

    async def resolve(self, *, idempotency_key: str | None = None, request_id: str | None = None) -> Outcome:
        """Returns the job's commit, or durably ensures that no earlier call of any process can apply."""
        if idempotency_key is not None:
            self._runner.session.keys.supersede_calls(self.name, idempotency_key)
        return await self._send_lookup(
            Request(idempotency_key=idempotency_key, request_id=request_id, resolve=Resolve())
        )

    async def _send_lookup(self, request: Request) -> Outcome:
        request.database = self.name
        session = self._runner.session
        return await self._runner.run_call(lambda: send_lookup(session.router, session.keys, request))
