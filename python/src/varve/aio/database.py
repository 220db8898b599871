"""A handle to one database."""

from collections.abc import AsyncGenerator, Mapping, Sequence
from datetime import UTC, datetime, timedelta

from varve._append import MetadataCache
from varve._branches import join_name
from varve._drop import delete_hold_by_name, delete_tag_by_name, drop_by_name, publish_by_name
from varve._iterators import AsyncResultIterator
from varve._job import Outcome, send_lookup
from varve._request_ids import select_key
from varve._runner import Runner
from varve.aio.commit import CommitBuilder
from varve.aio.snapshot import Snapshot, read_offset
from varve.aio.table import Table
from varve.results import BranchInfo, CommitResult, HoldInfo, TagInfo, VersionInfo, convert_time
from varve.rows import Rows
from varve.v1.branch_pb2 import CreateBranch, ListBranches, PublishBranch
from varve.v1.history_pb2 import CreateTag, DeleteTag, ListHolds, ListTags, Restore, SetHold, TableRestore
from varve.v1.read_pb2 import GetSnapshot, ListHistory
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

    async def list_tables(self) -> list[str]:
        """Returns the names of the latest version's tables."""
        return await (await self.get_snapshot()).list_tables()

    def list_history(self, *, min_version: int = 0, max_version: int | None = None) -> AsyncResultIterator[VersionInfo]:
        """Lists the retained versions of an inclusive range, the newest first."""
        return AsyncResultIterator(
            self._generate_history(ListHistory(min_version=min_version, max_version=max_version))
        )

    async def list_tags(self) -> list[TagInfo]:
        request = Request(database=self.name, list_tags=ListTags())
        tags: list[TagInfo] = []
        while True:
            page = (await self._runner.send_read(request)).tag_page
            tags += (TagInfo(tag.name, tag.version, convert_time(tag.create_time_ms), tag.tag_id) for tag in page.tags)
            if not page.has_more:
                return tags
            request.list_tags.after_name = page.tags[-1].name

    async def create_tag(
        self, name: str, version: int, *, request_id: str | None = None, timeout: float | None = None
    ) -> CommitResult:
        """Names `version`, which then does not expire. The result has that version."""
        job = self._runner.create_job(self.name, None, request_id, timeout)
        request = Request(create_tag=CreateTag(name=name, version=version))
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))

    async def delete_tag(
        self, name: str, *, tag_id: int | None = None, request_id: str | None = None, timeout: float | None = None
    ) -> CommitResult:
        """Deletes the tag that this call finds. With `tag_id`, another id raises `VersionConflictError`."""
        job = self._runner.create_job(self.name, None, request_id, timeout)
        if tag_id is None:
            return await self._runner.run_mutation(job, lambda: delete_tag_by_name(job, name))
        request = Request(delete_tag=DeleteTag(name=name, tag_id=tag_id))
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))

    async def set_hold(
        self,
        name: str,
        version: int,
        max_age: timedelta,
        *,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> CommitResult:
        """Keeps `version` and all later ones from expiring for `max_age`. It replaces a hold with that name."""
        job = self._runner.create_job(self.name, None, request_id, timeout)
        request = Request(set_hold=SetHold(name=name, version=version, max_age_ms=max_age // timedelta(milliseconds=1)))
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))

    async def delete_hold(
        self, name: str, *, request_id: str | None = None, timeout: float | None = None
    ) -> CommitResult:
        """An absent hold is no error."""
        job = self._runner.create_job(self.name, None, request_id, timeout)
        return await self._runner.run_mutation(job, lambda: delete_hold_by_name(job, name))

    async def list_holds(self) -> list[HoldInfo]:
        page = (await self._runner.send_read(Request(database=self.name, list_holds=ListHolds()))).hold_page
        return [HoldInfo(hold.name, hold.version, timedelta(milliseconds=hold.remaining_ms)) for hold in page.holds]

    def get_branch(self, name: str) -> "Database":
        """Returns a handle that reads and writes the branch, and sends no request."""
        return Database(self._runner, self._cache, join_name(self.name, name))

    async def create_branch(
        self,
        name: str,
        *,
        fork_version: int | None = None,
        max_age: timedelta | None = None,
        request_id: str | None = None,
        timeout: float | None = None,
    ) -> CommitResult:
        """Creates a branch with the content of `fork_version` or the latest one. It is dropped at `max_age`."""
        job = self._runner.create_job(join_name(self.name, name), None, request_id, timeout)
        max_age_ms = None if max_age is None else max_age // timedelta(milliseconds=1)
        request = Request(create_branch=CreateBranch(fork_version=fork_version, max_age_ms=max_age_ms))
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))

    async def list_branches(self) -> list[BranchInfo]:
        page = (await self._runner.send_read(Request(database=self.name, list_branches=ListBranches()))).branch_page
        return [
            BranchInfo(
                branch.name,
                branch.fork_version,
                branch.first_version,
                branch.latest_version,
                convert_time(branch.create_time_ms),
                timedelta(milliseconds=branch.remaining_ms) if branch.HasField("remaining_ms") else None,
                branch.stored_bytes,
            )
            for branch in page.branches
        ]

    async def publish_branch(
        self,
        name: str,
        *,
        tables: Sequence[str] | None = None,
        branch_version: int | None = None,
        request_id: str | None = None,
        message: str = "",
        timeout: float | None = None,
    ) -> CommitResult:
        """Applies the branch's changes of `tables`, or of all tables, as one version. A repetition is replayed.

        A conflict with this database's changes, or another `branch_version`, raises `VersionConflictError`.
        """
        if tables is not None and (isinstance(tables, str) or not tables):
            raise ValueError(f"tables is {tables!r}; expected None, or a list of at least one name")
        job = self._runner.create_job(self.name, None, request_id, timeout)
        publish = PublishBranch(branch=name, tables=tables, branch_version=branch_version, message=message)
        return await self._runner.run_mutation(job, lambda: publish_by_name(job, publish))

    async def drop_branch(
        self, name: str, *, request_id: str | None = None, timeout: float | None = None
    ) -> CommitResult:
        """Drops the branch that this call finds under `name`."""
        job = self._runner.create_job(join_name(self.name, name), None, request_id, timeout)
        return await self._runner.run_mutation(job, lambda: drop_by_name(job))

    async def restore(
        self,
        version: int,
        *,
        tables: Sequence[str] | None = None,
        restore_offsets: Sequence[str] = (),
        keep_offsets: Sequence[str] = (),
        expected_version: int | None = None,
        idempotency_key: str | None = None,
        request_id: str | None = None,
        message: str = "",
        timeout: float | None = None,
    ) -> CommitResult:
        """Commits a new version with the content of `version`, if the latest one is `expected_version`.

        With `tables`, it restores only those. It then raises `OffsetConflictError` if an offset differs from `version`,
        unless `restore_offsets` or `keep_offsets` has its name, or a prefix of it followed by `*`.
        """
        if any(isinstance(names, str) for names in (tables, restore_offsets, keep_offsets)):
            raise TypeError("tables, restore_offsets and keep_offsets take a list of names, not a str")
        restore = Restore(expected_version=expected_version, message=message)
        if tables is not None:
            restore.tables.CopyFrom(
                TableRestore(version=version, names=tables, restored_offsets=restore_offsets, kept_offsets=keep_offsets)
            )
        elif restore_offsets or keep_offsets:
            raise ValueError("restore_offsets and keep_offsets require tables")
        else:
            restore.version = version
        job = self._runner.create_job(self.name, idempotency_key, request_id, timeout)
        request = Request(restore=restore)
        return await self._runner.run_mutation(job, lambda: job.run_mutation(request))

    async def get_outcome(self, *, idempotency_key: str | None = None, request_id: str | None = None) -> Outcome:
        """Looks up the key if there is one, and otherwise the id."""
        idempotency_key = select_key(idempotency_key, request_id)
        return await self._send_lookup(
            Request(idempotency_key=idempotency_key, request_id=request_id, get_outcome=GetOutcome())
        )

    async def resolve(self, *, idempotency_key: str | None = None, request_id: str | None = None) -> Outcome:
        """Returns the job's commit, or durably ensures that no earlier call of any process can apply."""
        idempotency_key = select_key(idempotency_key, request_id)
        if idempotency_key is not None:
            self._runner.session.keys.supersede_calls(self.name, idempotency_key)
        return await self._send_lookup(
            Request(idempotency_key=idempotency_key, request_id=request_id, resolve=Resolve())
        )

    async def _generate_history(self, listing: ListHistory) -> AsyncGenerator[VersionInfo, None]:
        while True:
            page = (await self._runner.send_read(Request(database=self.name, list_history=listing))).history_page
            for manifest in page.manifests:
                yield VersionInfo.from_manifest(manifest)
            if not page.has_more or page.manifests[-1].version == 0:
                return
            listing.max_version = page.manifests[-1].version - 1

    async def _send_lookup(self, request: Request) -> Outcome:
        request.database = self.name
        session = self._runner.session
        return await self._runner.run_call(lambda: send_lookup(session.router, session.keys, request))
