"""The values that calls return."""

from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Self

from varve.v1.commit_pb2 import CommitReceipt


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
class BlockInfo:
    id: int
    added_version: int
    uncompressed_size: int
    stored_size: int
    metadata: bytes
    marked_rows: tuple[int, ...] = ()
    """The indexes of the stored rows that an upsert has replaced. The content and the metadata still include them."""
