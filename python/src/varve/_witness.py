"""R44: the latest log position that a client has seen of each shard, by which it notices a rollback of the store."""

from collections.abc import Iterable

from varve.v1 import failure_pb2 as failures
from varve.v1.service_pb2 import EpochPosition, Request, Response

_MAX_POSITION_COUNT = 8


class WitnessedPositions:
    """Each request carries its shard's positions. Once a shard lacks one, that answer stands for all later requests.

    A position is dropped only for one that is known to follow it. That holds within an epoch, and across epochs if the
    request had carried the earlier position, which the shard then found in its log.
    """

    def __init__(self) -> None:
        self._shard_count = 0
        self._positions: dict[int, list[EpochPosition]] = {}
        self._losses: dict[int, Response] = {}

    def find_loss(self, database_hash: int) -> Response | None:
        return self._losses.get(database_hash % self._shard_count) if self._losses else None

    def set_positions(self, request: Request, database_hash: int) -> None:
        if self._shard_count:
            del request.witnessed_positions[:]
            request.witnessed_positions.extend(self._positions.get(database_hash % self._shard_count, ()))

    def record_response(self, request: Request, database_hash: int, response: Response) -> None:
        """Records the `response` of the client's cluster to `request`, which still has the positions that it sent."""
        if response.epoch_position.shard_count:
            self._shard_count = response.epoch_position.shard_count
            shard = database_hash % self._shard_count
            # A part of the response would keep all of its rows in memory.
            received = EpochPosition()
            received.CopyFrom(response.epoch_position)
            received.shard_count = 0
            positions = [
                known
                for known in self._positions.get(shard, ())
                if known.position > received.position
                or not _is_covered(known, [received, *request.witnessed_positions])
            ]
            if not _is_covered(received, positions):
                positions.append(received)
            self._positions[shard] = sorted(positions, key=lambda known: known.position)[-_MAX_POSITION_COUNT:]
        elif response.failure.code == failures.HISTORY_LOST and request.witnessed_positions:
            self._losses.setdefault(database_hash % self._shard_count, response)


def _is_covered(position: EpochPosition, others: Iterable[EpochPosition]) -> bool:
    return any(other.epoch_suffix == position.epoch_suffix and other.position >= position.position for other in others)
