"""The requests that all mutations of a typed table share."""

import asyncio
import sys

import xxhash

from varve._columns import TableState
from varve._job import Job
from varve._scan import check_typed_table
from varve.errors import NotFoundError, VersionExpiredError
from varve.v1.commit_pb2 import NewBlock, TableChange, TransactionHandle
from varve.v1.read_pb2 import GetSnapshot, ListBlocks
from varve.v1.service_pb2 import Request, Response
from varve.v1.transaction_pb2 import AbortTransaction, BeginTransaction

UNREACHABLE_VERSION = (1 << 63) - 1
_LEASE_MS = 300_000


def add_staged_block(change: TableChange, block: NewBlock) -> None:
    """Makes `change` name one more `block` of its transaction."""
    hashes = change.staged_digest + block.content_hash
    change.staged_digest = xxhash.xxh3_128_digest(hashes) if change.staged_digest else hashes
    change.staged_block_count += 1


class TableJob:
    _job: Job
    _table: str

    async def _begin_transaction(self) -> TransactionHandle:
        begin = Request(begin_transaction=BeginTransaction(lease_ms=_LEASE_MS))
        opened = (await self._send_transaction_call(begin)).transaction
        return TransactionHandle(id=opened.id, owner=opened.owner)

    async def _abort_transaction(self, handle: TransactionHandle) -> None:
        """The lease expires if the abort fails. A cancellation neither waits for it nor hides a result."""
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
