"""The result of a query or a scan."""

from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.compute as pc

from varve._types import cast_columns, has_infinite_time, iterate_leaves, list_intervals, map_leaf_types

if TYPE_CHECKING:
    import pandas
    import polars

_MICROSECONDS_PER_DAY = 86_400_000_000
# polars has no 256-bit decimals, and lets seconds overflow when it converts them.
_POLARS_TYPES = {pa.decimal256(39, 0): pa.decimal128(38, 0), pa.timestamp("s"): pa.timestamp("ms")}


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
        """A column gets an Arrow dtype if NumPy would round its values, or confuse a NaN with a null."""
        import pandas

        _refuse_infinite_times(self._table)
        table = cast_columns(_convert_intervals(self._table), lambda type_: map_leaf_types(type_, lambda leaf: leaf))
        arrow_types = {column.type for column in table.columns if _needs_arrow_dtype(column)}
        # pyarrow selects dtypes by name, and would cast columns that share a name to one type.
        numbered = table.rename_columns([str(index) for index in range(table.num_columns)])
        frame = numbered.to_pandas(types_mapper={type_: pandas.ArrowDtype(type_) for type_ in arrow_types}.get)
        frame.columns = table.column_names
        return frame

    def to_polars(self) -> "polars.DataFrame":
        """Raises `ValueError` for a value that polars cannot hold."""
        import polars

        _refuse_infinite_times(self._table)
        table = _convert_intervals(self._table)
        for name, column in zip(table.column_names, table.columns, strict=True):
            if _has_repeated_field_name(column.type):
                raise ValueError(f"polars keeps only one unnamed field of column '{name}'; name the fields")
            for leaf in iterate_leaves(column):
                if pa.types.is_decimal128(leaf.type) and _exceeds_precision(leaf):
                    raise ValueError(f"polars would round a number of column '{name}'; cast it to VARCHAR")
                if pa.types.is_interval(leaf.type):
                    raise ValueError(f"polars cannot hold the months or nested intervals of column '{name}'")
                if pa.types.is_time(leaf.type):
                    # polars turns 24:00:00 into a null.
                    leaf.validate(full=True)
        return polars.DataFrame(cast_columns(table, _get_polars_type))


def _refuse_infinite_times(table: pa.Table) -> None:
    for name, column in zip(table.column_names, table.columns, strict=True):
        if any(map(has_infinite_time, iterate_leaves(column))):
            raise ValueError(
                f"Column '{name}' has an infinite time, which a data frame would make finite; "
                "replace it in the query, or use to_arrow"
            )


def _get_polars_type(source: pa.DataType) -> pa.DataType:
    return map_leaf_types(source, lambda leaf: _POLARS_TYPES.get(leaf, leaf))


def _has_repeated_field_name(source: pa.DataType) -> bool:
    fields = [source.field(index) for index in range(source.num_fields)]
    names = {field.name for field in fields}
    return len(names) < len(fields) or any(_has_repeated_field_name(field.type) for field in fields)


def _exceeds_precision(decimals: pa.Array) -> bool:
    """DuckDB exports a HUGEINT of 39 digits as a decimal of 38."""
    extremes = pc.min_max(decimals).as_py().values()
    return any(value and value.adjusted() >= decimals.type.precision - decimals.type.scale for value in extremes)


def _needs_arrow_dtype(column: pa.ChunkedArray) -> bool:
    if pa.types.is_floating(column.type):
        return bool(pc.any(pc.is_nan(column)).as_py())
    return bool(pa.types.is_nested(column.type) or (pa.types.is_integer(column.type) and column.null_count > 0))


def _convert_intervals(table: pa.Table) -> pa.Table:
    """Turns each interval column without months into durations. A day is 24 hours, as in SQL's comparisons."""
    for index, column in enumerate(table.columns):
        if pa.types.is_interval(column.type) and not any(interval.months for interval in list_intervals(column)):
            microseconds = [
                None if interval is None else interval.days * _MICROSECONDS_PER_DAY + interval.nanoseconds // 1000
                for interval in column.to_pylist()
            ]
            table = table.set_column(index, table.field(index).name, pa.array(microseconds, pa.duration("us")))
    return table
