"""The requests that all mutations of a typed table share."""

import asyncio
import contextlib
import sys

import xxhash

from varve._columns import TableState
from varve._job import Job
from varve._scan import check_typed_table
from varve.errors import NotFoundError, VarveError, VersionExpiredError
from varve.v1.commit_pb2 import NewBlock, TableChange, TransactionHandle
from varve.v1.read_pb2 import GetSnapshot, ListBlocks
from varve.v1.service_pb2 import Request, Response
from varve.v1.transaction_pb2 import AbortTransaction, BeginTransaction, RenewTransaction

UNREACHABLE_VERSION = (1 << 63) - 1
_LEASE_MS = 300_000
_RENEWALS_PER_LEASE = 5


def add_staged_block(change: TableChange, block: NewBlock) -> None:
    """Makes `change` name one more `block` of its transaction."""
    hashes = change.staged_digest + block.content_hash
    change.staged_digest = xxhash.xxh3_128_digest(hashes) if change.staged_digest else hashes
    change.staged_block_count += 1


class TableJob:
    _job: Job
    _table: str
    _renewal: asyncio.Task[None] | None = None

    async def _begin_transaction(self) -> TransactionHandle:
        """The lease is renewed until `_end_transaction`."""
        begin = Request(begin_transaction=BeginTransaction(lease_ms=_LEASE_MS))
        opened = (await self._send_transaction_call(begin)).transaction
        handle = TransactionHandle(id=opened.id, owner=opened.owner)
        self._renewal = asyncio.create_task(self._renew_lease(handle))
        return handle

    async def _renew_lease(self, handle: TransactionHandle) -> None:
        while True:
            await asyncio.sleep(_LEASE_MS / 1000 / _RENEWALS_PER_LEASE)
            # The job's next call reports a lost lease.
            with contextlib.suppress(VarveError):
                await self._send_transaction_call(Request(renew_transaction=RenewTransaction(transaction=handle)))

    async def _end_transaction(self, handle: TransactionHandle, *, is_committed: bool) -> None:
        """The lease expires if the abort fails. A cancellation neither waits for it nor hides a result."""
        if self._renewal is not None:
            self._renewal.cancel()
        if is_committed:
            return
        abort = Request(
            database=self._job.database,
            request_id=self._job.router.generate_request_id(),
            abort_transaction=AbortTransaction(transaction=handle),
        )
        sent_abort = self._job.router.send_in_background(abort)
        if not isinstance(sys.exception(), asyncio.CancelledError):
            try:
                await asyncio.wait([sent_abort])
            except asyncio.CancelledError:
                # A run that has its result returns it. Any other ends at its next request.
                self._job.is_cancelled = True

    async def _read_latest_table(self) -> TableState:
        snapshot = (await self._send_read(Request(get_snapshot=GetSnapshot()))).snapshot
        try:
            return (await self._read_table(snapshot.version))._replace(restore_version=snapshot.restore_version)
        except VersionExpiredError:
            return await self._read_latest_table()

    async def _read_table(self, version: int) -> TableState:
        try:
            listing = await self._send_read(
                Request(list_blocks=ListBlocks(version=version, table=self._table, limit=1))
            )
        except NotFoundError as error:
            if error.code == "TABLE_NOT_FOUND":
                return TableState(version)
            raise
        check_typed_table(self._table, listing.block_page.table.metadata)
        return TableState(version, listing.block_page.table.metadata, listing.block_page.table_generation)

    async def _send_read(self, request: Request) -> Response:
        self._job.check_cancellation()
        request.database = self._job.database
        return await self._job.router.send_read(request)

    async def _send_transaction_call(self, request: Request) -> Response:
        """Like a read, such a call commits nothing whatever its outcome."""
        request.request_id = self._job.router.generate_request_id()
        return await self._send_read(request)
