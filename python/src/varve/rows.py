"""The result of a query or a scan."""

from typing import TYPE_CHECKING

import pyarrow as pa

if TYPE_CHECKING:
    import pandas
    import polars


class Rows:
    """Rows in memory, which were read from the database's version `version`."""

    def __init__(self, table: pa.Table, version: int) -> None:
        self.version = version
        self._table = table

    def __repr__(self) -> str:
        return f"Rows of version {self.version}: {self._table!r}"

    def to_arrow(self) -> pa.Table:
        return self._table

    def to_pandas(self) -> "pandas.DataFrame":
        """Integer columns with nulls, and nested columns, get Arrow dtypes, because NumPy would round their values."""
        import pandas

        arrow_types = {
            column.type
            for column in self._table.columns
            if pa.types.is_nested(column.type) or (pa.types.is_integer(column.type) and column.null_count > 0)
        }
        return self._table.to_pandas(types_mapper={type_: pandas.ArrowDtype(type_) for type_ in arrow_types}.get)

    def to_polars(self) -> "polars.DataFrame":
        import polars

        return polars.DataFrame(self._table)
