"""Upserts, replaces and deletes rows. Nodes find the keys and copy the blocks, and DuckDB evaluates a predicate."""

import asyncio
import itertools
import threading
from array import array
from collections.abc import Coroutine, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.compute as pc

from varve._arrow import compute_max_row_count, convert_frame, serialize_chunks
from varve._bounds import Bounds, compute_filter_bounds, encode_bounds, parse_block_bounds, unite_bounds
from varve._change import Change
from varve._columns import ColumnBindings, TableState
from varve._fingerprint import compute_fingerprint
from varve._frames import Frame
from varve._iterators import AsyncResultIterator, ResultIterator
from varve._job import Job
from varve._runner import StoppableRunner, complete_coroutine
from varve._scan import TableReader
from varve._session import Session
from varve._table_job import add_staged_block
from varve._threads import run_in_thread, start_thread
from varve.v1.commit_pb2 import Commit, NewBlock, RowMarks, RowMove, TableChange, TransactionHandle
from varve.v1.prepare_pb2 import BlockRemoval, CopyRows, PlanUpsert, UpsertPlan
from varve.v1.rows_pb2 import EncodeRows
from varve.v1.service_pb2 import Request, Response
from varve.v1.transaction_pb2 import Batch, StageBatch

if TYPE_CHECKING:
    from varve._predicate import Predicate

_CONCURRENCY = 8
_MAX_KEY_BYTES = 32 << 20
_MAX_DECLARED_ROW_COUNT = 50_000
_MAX_MOVE_COUNT = 4096
_MAX_MOVE_ENTRY_COUNT = 1_000_000
# These limit the blocks of a commit, and those of each batch.
_MAX_INLINE_BYTES = 4 << 20
_MAX_INLINE_CONTENT_BYTES = 64 << 20
_MAX_INLINE_BLOCK_COUNT = 500
# Half of a full block. A compaction replaces only smaller ones, unless they have many marks.
_SMALL_BLOCK_BYTES = 1_800_000


def _identify_copy(removal: BlockRemoval) -> bytes:
    return removal.SerializeToString(deterministic=True)


def _split_blocks(blocks: list[NewBlock]) -> list[list[NewBlock]]:
    """Returns consecutive groups, each of which a node with the smallest heap accepts in one request."""
    groups: list[list[NewBlock]] = []
    byte_count = content_bytes = 0
    for block in blocks:
        byte_count += block.ByteSize()
        content_bytes += block.uncompressed_size
        if (
            not groups
            or byte_count > _MAX_INLINE_BYTES
            or content_bytes > _MAX_INLINE_CONTENT_BYTES
            or len(groups[-1]) == _MAX_INLINE_BLOCK_COUNT
        ):
            groups.append([])
            byte_count, content_bytes = block.ByteSize(), block.uncompressed_size
        groups[-1].append(block)
    return groups


async def _gather_responses(calls: Iterable[Coroutine[object, object, Response]]) -> list[Response]:
    tasks = [asyncio.create_task(call) for call in calls]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


class Rewrite(Change):
    """The commit adds the new rows, and then the copies of the blocks that it removes.

    Blocks travel in the commit until they exceed a few megabytes, and are then staged. A later attempt keeps the staged
    ones if it needs all of them. So that it usually does, the copies of small blocks come last.
    """

    def __init__(
        self,
        job: Job,
        session: Session,
        bindings: ColumnBindings,
        commit: Commit,
        frame: Frame | None,
        key: Sequence[str] | None,
        order_column: str | None,
        predicate: str | None,
    ) -> None:
        self._rows = None if frame is None else convert_frame(frame)
        self._names = () if self._rows is None else tuple(self._rows.schema.names)
        self._key_indexes = None if key is None else self._find_key_indexes(key)
        self._order_index = None if order_column is None else self._find_order_index(order_column)
        fingerprint = compute_fingerprint(b"", self._rows) if self._rows is not None and job.is_repeatable else None
        arguments = ["rewrite", self._names, self._key_indexes, self._order_index, predicate, fingerprint]
        super().__init__(job, commit, arguments)
        self.byte_count = 0 if self._rows is None else self._rows.nbytes
        self._scan_runner = StoppableRunner(session)
        self._bindings = bindings
        self._predicate = predicate
        self._evaluation: tuple[TableState, Predicate] | None = None
        """All attempts on one schema share the predicate, and so the `now()` of `_matches`."""
        self._evaluation_lock = threading.Lock()
        self._is_first_plan = True
        self._handle: TransactionHandle | None = None
        self._reset_work(TableState(version=-1))

    def _reset_work(self, state: TableState) -> None:
        self._state = state
        self._new_metadata = b""
        self._new_block_count = 0
        self._new_bounds: Bounds | None = None
        self._selected_bounds: Bounds = {}
        self._omitted_fields: set[str] = set()
        self._matches: dict[tuple[int, int], tuple[int, bytes]] = {}
        """By block id and version of its marks: the number of matching rows, and `BlockRemoval.deleted_rows`."""
        self._staged = TableChange()
        self._batch_count = 0
        self._staged_copies: list[bytes] = []
        self._declared_rows: dict[bytes, Sequence[int]] = {}
        self._moves: dict[bytes, bytes] = {}
        self._copy_row_counts: dict[bytes, list[int]] = {}
        self._skipped_rows: bytes | None = None
        """`UpsertPlan.skipped_rows` of the rows that are encoded."""
        self._pending_rows: list[NewBlock] = []
        self._pending_copies: dict[bytes, Sequence[NewBlock]] = {}

    def _find_key_indexes(self, key: Sequence[str]) -> list[int]:
        names = [name.lower() for name in self._names]
        key = [key] if isinstance(key, str) else key
        if not key or any(name.lower() not in names for name in key):
            raise ValueError(f"key is {list(key)}; expected one or more of the frame's columns {list(self._names)}")
        indexes = list(dict.fromkeys(names.index(name.lower()) for name in key))
        assert self._rows is not None
        if (size := self._rows.select(indexes).nbytes) > _MAX_KEY_BYTES:
            raise ValueError(f"The key columns have {size} bytes; the limit is {_MAX_KEY_BYTES}, so split the frame")
        return indexes

    def _find_order_index(self, order_column: str) -> int:
        names = [name.lower() for name in self._names]
        if order_column.lower() not in names:
            raise ValueError(f"order_column is '{order_column}'; expected one of the columns {list(self._names)}")
        return names.index(order_column.lower())

    async def _prepare_commit(self, state: TableState, commit: Commit) -> Sequence[int]:
        if self._rows is None:
            self._check_table_exists(state)
        names = self._bindings.map_names(self._names, state)
        self._bindings.bind_names(self._names, state)
        rows = None if self._rows is None else self._rows.rename_columns(list(names))
        if self._state.version < 0 or state[1:] != self._state[1:]:
            await self._start_over(state, rows, b"" if self._order_index is None else None)
        change = commit.changes[0]
        skipped_rows = b""
        if rows is not None and self._key_indexes is not None:
            plan = await self._plan_upsert(state, rows, self._key_indexes)
            change.MergeFrom(plan.change)
            removals, deleted_row_count, skipped_rows = list(plan.removals), plan.replaced_row_count, plan.skipped_rows
        else:
            removals, deleted_row_count = await self._match_predicate(state) if state.metadata else ([], 0)
            if rows is not None:
                change.no_insertion.since_version = state.version
                change.no_insertion.bounds.extend(encode_bounds(self._selected_bounds))
        if not set(self._staged_copies) <= set(map(_identify_copy, removals)) or skipped_rows != self._skipped_rows:
            checked_fields = self._omitted_fields
            await self._start_over(state, rows, skipped_rows)
            if rows is not None and self._key_indexes is not None and not self._omitted_fields <= checked_fields:
                # With an order column, the plan preceded the encoding. This one only checks the fields.
                await self._plan_upsert(state, rows, self._key_indexes)
        await self._copy_blocks(state, removals)
        if rows is None and not removals:
            del commit.changes[:]
            if not commit.offsets:
                commit.ClearField("message")
            return [0]
        self._add_blocks(commit, removals)
        change.expected_metadata = state.metadata
        if not state.metadata:
            change.metadata = self._new_metadata
            change.metadata_required = True
        return [deleted_row_count, int.from_bytes(skipped_rows).bit_count()]

    async def _release_resources(self, is_applied: bool) -> None:
        self._scan_runner.stop_reads()
        if self._predicate is not None:
            # The scan of a cancelled call may still use the predicate.
            start_thread(self._close_predicate)
        if self._handle is not None:
            await self._end_transaction(self._handle, is_committed=is_applied)

    async def _start_over(self, state: TableState, rows: pa.Table | None, skipped_rows: bytes | None) -> None:
        """Discards all work, and encodes `rows` for the schema of `state`, but none if `skipped_rows` is unknown."""
        if (handle := self._handle) is not None:
            self._handle = None
            await self._end_transaction(handle, is_committed=False)
        self._reset_work(TableState(version=-1))
        if rows is not None:
            rows = rows.slice(0, 0) if skipped_rows is None else _omit_rows(rows, skipped_rows)
            chunks = serialize_chunks(rows, compute_max_row_count(tuple(rows.schema.names), state.metadata))
            while group := await run_in_thread(lambda: list(itertools.islice(chunks, _CONCURRENCY))):
                requests = [
                    Request(encode_rows=EncodeRows(table_metadata=state.metadata, rows=chunk)) for chunk in group
                ]
                for response in await _gather_responses(map(self._send_read, requests)):
                    self._new_metadata = response.encoded_rows.new_table_metadata
                    self._omitted_fields.update(response.encoded_rows.omitted_fields)
                    for block in response.encoded_rows.blocks:
                        self._add_new_block(block)
                await self._stage_excess_blocks()
        self._state = state
        self._skipped_rows = skipped_rows

    def _add_new_block(self, block: NewBlock) -> None:
        bounds = parse_block_bounds(block.metadata)
        self._new_bounds = bounds if self._new_bounds is None else unite_bounds(self._new_bounds, bounds)
        self._new_block_count += 1
        self._pending_rows.append(block)

    async def _plan_upsert(self, state: TableState, rows: pa.Table, key_indexes: list[int]) -> UpsertPlan:
        order_indexes = [] if self._order_index is None else [self._order_index]
        keys = rows.select(list(dict.fromkeys(key_indexes + order_indexes)))
        upsert = PlanUpsert(
            version=state.version,
            table=self._table,
            table_metadata=state.metadata or self._new_metadata,
            columns=rows.schema.names,
            key_rows=serialize_chunks(keys, compute_max_row_count(tuple(keys.schema.names), state.metadata)),
            order_column=None if self._order_index is None else rows.schema.names[self._order_index],
            is_order_column_in_key=self._order_index in key_indexes,
            may_merge_blocks=self._is_first_plan,
            omitted_fields=sorted(self._omitted_fields),
        )
        self._is_first_plan = False
        return (await self._send_read(Request(plan_upsert=upsert))).upsert_plan

    async def _match_predicate(self, state: TableState) -> tuple[list[BlockRemoval], int]:
        reader = TableReader(self._scan_runner, self._job.database, state.version, self._table, state.metadata)
        renames = self._bindings.list_renames(state)
        names, removals, row_count = await run_in_thread(lambda: self._scan_matches(state, reader, renames))
        self._bindings.map_names(names, state)
        self._bindings.bind_names(names, state)
        self._selected_bounds = compute_filter_bounds(reader.get_filter())
        return removals, row_count

    def _open_predicate(self, state: TableState, reader: TableReader, renames: Mapping[str, str]) -> "Predicate":
        # Workers that only append and upsert need not load DuckDB.
        from varve._predicate import Predicate

        self._scan_runner.check_running()
        if self._evaluation is None or self._evaluation[0][1:] != state[1:]:
            predicate = Predicate(self._table, complete_coroutine(reader.get_schema()), str(self._predicate), renames)
            if self._evaluation is not None:
                self._evaluation[1].close()
            self._evaluation = state, predicate
        return self._evaluation[1]

    def _close_predicate(self) -> None:
        with self._evaluation_lock:
            if self._evaluation is not None:
                self._evaluation[1].close()

    def _scan_matches(
        self, state: TableState, reader: TableReader, renames: Mapping[str, str]
    ) -> tuple[tuple[str, ...], list[BlockRemoval], int]:
        """Returns the predicate's column names, the blocks with a matching row, and the number of those rows."""
        with self._evaluation_lock:
            predicate = self._open_predicate(state, reader, renames)
            complete_coroutine(reader.apply_plan(*predicate.plan))
            blocks = list(ResultIterator(AsyncResultIterator(reader.list_blocks())))
            unread = [block for block in blocks if (block.id, block.deletion_vector.version) not in self._matches]
            for block, batches in ResultIterator(AsyncResultIterator(reader.read_blocks(unread, predicate.columns))):
                self._scan_runner.check_running()
                matches = pa.concat_arrays([pa.array([], pa.bool_()), *map(predicate.match_rows, batches)])
                bitmap = b"" if matches.true_count in (0, len(matches)) else _pack_bits(matches)
                self._matches[block.id, block.deletion_vector.version] = matches.true_count, bitmap
        removals, row_count = [], 0
        for block in blocks:
            match_count, bitmap = self._matches[block.id, block.deletion_vector.version]
            if match_count:
                row_count += match_count
                removals.append(
                    BlockRemoval(
                        block_id=block.id,
                        vector_version=block.deletion_vector.version,
                        deleted_rows=bitmap,
                        uncompressed_size=block.uncompressed_size,
                    )
                )
        return predicate.names, removals, row_count

    async def _copy_blocks(self, state: TableState, removals: list[BlockRemoval]) -> None:
        needed = {_identify_copy(removal): removal for removal in removals if removal.deleted_rows}
        self._pending_copies = {name: blocks for name, blocks in self._pending_copies.items() if name in needed}
        missing = [name for name in needed if name not in self._staged_copies and name not in self._pending_copies]
        self._has_copied_blocks = bool(missing)
        for is_small in (False, True):
            names = [name for name in missing if (needed[name].uncompressed_size < _SMALL_BLOCK_BYTES) == is_small]
            for start in range(0, len(names), _CONCURRENCY):
                group = names[start : start + _CONCURRENCY]
                copies = [CopyRows(version=state.version, table=self._table, removal=needed[name]) for name in group]
                responses = await _gather_responses(self._send_read(Request(copy_rows=copy)) for copy in copies)
                for name, response in zip(group, responses, strict=True):
                    self._pending_copies[name] = response.encoded_rows.blocks
                    # A view of the response would keep its blocks in memory.
                    self._declared_rows[name] = array("I", response.encoded_rows.deleted_rows)
                    self._moves[name] = response.encoded_rows.move.SerializeToString()
                    blocks = response.encoded_rows.blocks
                    self._copy_row_counts[name] = [int.from_bytes(block.metadata[4:8]) for block in blocks]
                await self._stage_excess_blocks()
            if self._handle is not None and not is_small and names:
                await self._stage_excess_blocks(max_group_count=0)

    def _list_pending_blocks(self) -> list[NewBlock]:
        return [*self._pending_rows, *itertools.chain.from_iterable(self._pending_copies.values())]

    async def _stage_excess_blocks(self, max_group_count: int = 1) -> None:
        blocks = self._list_pending_blocks()
        groups = _split_blocks(blocks)
        if len(groups) <= max_group_count:
            return
        self._handle = self._handle or await self._begin_transaction()
        batches = [
            Batch(index=index, changes=[TableChange(table=self._table, added_blocks=group)])
            for index, group in enumerate(groups, self._batch_count)
        ]
        requests = [Request(stage_batch=StageBatch(transaction=self._handle, batch=batch)) for batch in batches]
        await _gather_responses(map(self._send_transaction_call, requests))
        self._batch_count += len(batches)
        for block in blocks:
            add_staged_block(self._staged, block)
        self._staged_copies.extend(self._pending_copies)
        self._pending_rows, self._pending_copies = [], {}

    def _add_blocks(self, commit: Commit, removals: list[BlockRemoval]) -> None:
        change = commit.changes[0]
        change.MergeFrom(self._staged)
        change.added_blocks.extend(self._list_pending_blocks())
        removed = [block for removal in removals for block in (removal, *removal.merged_blocks)]
        change.removed_block_ids.extend(block.block_id for block in removed)
        change.removed_vector_versions.extend(block.vector_version for block in removed)
        # The declaration spares a reader of changes the comparison of the copies. It covers all removed blocks or none.
        declared = {removal.block_id: self._declared_rows.get(_identify_copy(removal), ()) for removal in removals}
        if all(declared.values()) and sum(map(len, declared.values())) <= _MAX_DECLARED_ROW_COUNT:
            change.deleted_rows.extend(RowMarks(block_id=block_id, rows=rows) for block_id, rows in declared.items())
        self._add_moves(change)
        if self._new_bounds is not None:
            change.insertion.block_count = self._new_block_count
            selected_names = {bounds.column for bounds in change.no_insertion.bounds}
            change.insertion.bounds.extend(encode_bounds(self._new_bounds, change.insertion.bounds, selected_names))
        if self._handle is not None:
            commit.transaction.CopyFrom(self._handle)
            commit.batch_count = self._batch_count
            # A refused commit fences its sequence.
            self._handle.sequence += 1

    def _add_moves(self, change: TableChange) -> None:
        """Lets the leader move the marks of concurrent upserts to the copies, as far as its limits allow."""
        moves: list[RowMove] = []
        position = entry_count = 0
        for name in (*self._staged_copies, *self._pending_copies):
            move = RowMove.FromString(self._moves[name])
            move.first_position = position
            entry_count += len(move.marked_rows) + len(move.omitted_rows)
            if move.block_id and len(moves) < _MAX_MOVE_COUNT and entry_count <= _MAX_MOVE_ENTRY_COUNT:
                moves.append(move)
            change.copy_row_counts.extend(self._copy_row_counts[name])
            position += sum(self._copy_row_counts[name])
        change.moves.extend(sorted(moves, key=lambda move: move.block_id))


def _omit_rows(rows: pa.Table, bitmap: bytes) -> pa.Table:
    if not bitmap:
        return rows
    bits = pa.py_buffer(bitmap.ljust((len(rows) + 7) // 8, b"\0"))
    return rows.filter(pc.invert(pa.Array.from_buffers(pa.bool_(), len(rows), [None, bits])))


def _pack_bits(values: pa.Array) -> bytes:
    """`values` has no offset and no null. The unused bits of Arrow's last byte can be anything."""
    bits = int.from_bytes(values.buffers()[1], "little") & ((1 << len(values)) - 1)
    return bits.to_bytes((bits.bit_length() + 7) // 8, "little")
