"""The values that calls return."""

from dataclasses import astuple, dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from varve.v1.commit_pb2 import CommitReceipt, JobSummary
from varve.v1.read_pb2 import Manifest


def convert_time(time_ms: int) -> datetime:
    return datetime.fromtimestamp(time_ms / 1000, UTC)


@dataclass(frozen=True, slots=True)
class CommitResult:
    """A mutation that was applied exactly once."""

    version: int
    replayed: bool
    """Whether an earlier attempt or run applied it."""
    undone: bool
    """Whether a later restore, drop or truncation removed its changes to a table. Others may keep their rows."""
    commit_time: datetime
    request_id: str
    block_ids: range

    @classmethod
    def from_receipt(cls, receipt: CommitReceipt, replayed: bool, undone: bool = False) -> Self:
        block_ids = range(receipt.first_block_id, receipt.first_block_id + receipt.added_block_count)
        return cls(
            receipt.version, replayed, undone, convert_time(receipt.commit_time_ms), receipt.request_id, block_ids
        )


@dataclass(frozen=True, slots=True)
class ChangeResult(CommitResult):
    """The result of an upsert, a replacement or a delete. A delete of no row makes no version, and has the latest."""

    deleted_row_count: int = 0
    """It includes the rows that an upsert replaced."""
    skipped_row_count: int = 0
    """The rows that an upsert with an order column did not write."""

    @classmethod
    def from_commit(cls, commit: CommitResult, summary: JobSummary) -> Self:
        return cls(*(*astuple(commit), *summary.result[:2]))


@dataclass(frozen=True, slots=True)
class VersionInfo:
    version: int
    commit_time: datetime
    message: str
    request_id: str
    idempotency_key: str | None
    tables: tuple[str, ...]
    """The tables that the version changed. A restore of the whole database names none."""
    restored_version: int | None

    @classmethod
    def from_manifest(cls, manifest: Manifest) -> Self:
        return cls(
            manifest.version,
            convert_time(manifest.commit_time_ms),
            manifest.message,
            manifest.request_id,
            manifest.idempotency_key or None,
            tuple(delta.table for delta in manifest.tables) or tuple(manifest.restored_tables),
            manifest.restored_version if manifest.HasField("restored_version") else None,
        )


@dataclass(frozen=True, slots=True)
class TagInfo:
    name: str
    version: int
    create_time: datetime
    id: int
    """It tells the tag from every earlier and later one with its name."""


@dataclass(frozen=True, slots=True)
class HoldInfo:
    name: str
    version: int
    remaining_time: timedelta


@dataclass(frozen=True, slots=True)
class BranchInfo:
    """`first_version` has the content of the parent's `fork_version`. `remaining_time` is `None` without `max_age`."""

    name: str
    fork_version: int
    first_version: int
    latest_version: int
    create_time: datetime
    remaining_time: timedelta | None
    stored_bytes: int


@dataclass(frozen=True, slots=True)
class BlockInfo:
    id: int
    added_version: int
    uncompressed_size: int
    stored_size: int
    metadata: bytes
    marked_rows: tuple[int, ...] = ()
    """The indexes of the stored rows that an upsert has replaced. The content and the metadata still include them."""
