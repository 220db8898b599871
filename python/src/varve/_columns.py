"""The column that each name denotes for one table handle.

A handle binds a name to a column's id when it first uses that name. Its later appends follow a rename of that column.
If another column takes the name, they fail, because only the caller knows which column it meant. That holds whether an
append began before or after the change, so no clock has to order the two.
"""

from collections.abc import Iterable
from typing import NamedTuple

from varve._arrow import read_column_ids
from varve.errors import create_rejection
from varve.v1 import failure_pb2 as failures


class TableState(NamedTuple):
    """The metadata and the generation are empty if the table is absent in the version."""

    version: int = 0
    metadata: bytes = b""
    generation: bytes = b""
    restore_version: int = 0


class _Binding(NamedTuple):
    column_id: bytes
    state: TableState
    """The last state in which the column had the name."""


class ColumnBindings:
    """Only the client's event loop uses it."""

    def __init__(self, table: str) -> None:
        self._table = table
        self._bindings: dict[str, _Binding] = {}
        self._assigned_ids: dict[str, bytes] = {}

    def are_bound(self, names: tuple[str, ...]) -> bool:
        return all(name.lower() in self._bindings for name in names)

    def map_names(self, names: tuple[str, ...], state: TableState) -> tuple[str, ...]:
        """Returns the names that the bound columns have in `state`, or raises `SchemaChangedError`."""
        return tuple(self._map_name(name, state) for name in names) if state.metadata else names

    def list_renames(self, state: TableState) -> dict[str, str]:
        """Returns the name in `state` of each bound column that has lost its name, by that name in lower case."""
        ids = read_column_ids(state.metadata).by_lower_name
        renames = {name: self._map_name(name, state) for name in self._bindings if name not in ids}
        return {name: new_name for name, new_name in renames.items() if new_name != name}

    def check_names(self, names: Iterable[str], state: TableState) -> None:
        """Raises `SchemaChangedError` if another column took one of `names`, unless this handle gave it that name."""
        ids = read_column_ids(state.metadata).by_lower_name
        for name in names:
            if self._assigned_ids.get(name.lower()) != ids.get(name.lower()):
                self._map_name(name, state)

    def record_assigned_name(self, name: str, metadata: bytes) -> None:
        """Records that this handle added or renamed the column `name` of the schema `metadata`."""
        self._assigned_ids[name.lower()] = read_column_ids(metadata).by_lower_name[name.lower()]

    def bind_names(self, names: tuple[str, ...], state: TableState) -> None:
        """Binds each name that `state` has. If the table is absent, each denotes the column that an append creates."""
        ids = read_column_ids(state.metadata).by_lower_name
        for name in names:
            if (column_id := ids.get(name.lower()) if state.metadata else name.encode()) is not None:
                self._bindings[name.lower()] = _Binding(column_id, state)

    def _map_name(self, name: str, state: TableState) -> str:
        binding = self._bindings.get(name.lower())
        ids = read_column_ids(state.metadata)
        column_id = ids.by_lower_name.get(name.lower())
        if binding is None or column_id == binding.column_id:
            return name
        if column_id is None:
            # A replaced or restored table can give the id to an unrelated column, unless it has the same original name.
            is_same_table = bool(state.generation) and state.generation == binding.state.generation
            is_original = binding.column_id.decode().lower() == name.lower()
            return ids.names.get(binding.column_id, name) if is_same_table or is_original else name
        # A table never forgets an id, except by a restore. One that lacks it is new, and binds the name again.
        has_id = binding.column_id in ids.names or binding.column_id in ids.dropped
        if not has_id and state.restore_version <= binding.state.version:
            return name
        message = (
            f"Another column of table '{self._table}' took the name '{name}' after this handle first used it; "
            "open the table again"
        )
        raise create_rejection(
            failures.Failure(code=failures.SCHEMA_CHANGED, outcome_class=failures.REFUSED, message=message)
        )
