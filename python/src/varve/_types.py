"""Traverses nested Arrow types and arrays."""

from collections.abc import Callable, Iterator

import pyarrow as pa

TypeMapper = Callable[[pa.DataType], pa.DataType]


def map_leaf_types(source: pa.DataType, mapper: TypeMapper) -> pa.DataType:
    """Applies `mapper` to each scalar type in `source`. Dictionaries are decoded, and lists get 32-bit offsets."""

    def map_field(field: pa.Field) -> pa.Field:
        return field.with_type(map_leaf_types(field.type, mapper))

    if isinstance(source, pa.DictionaryType):
        return map_leaf_types(source.value_type, mapper)
    if isinstance(source, pa.MapType):
        return pa.map_(map_field(source.key_field), map_field(source.item_field))
    if isinstance(source, pa.FixedSizeListType):
        return pa.list_(map_field(source.value_field), source.list_size)
    if isinstance(source, pa.ListType | pa.LargeListType):
        return pa.list_(map_field(source.value_field))
    if isinstance(source, pa.StructType):
        return pa.struct(map(map_field, source))
    return mapper(source)


def cast_columns(rows: pa.Table | pa.RecordBatch, mapper: TypeMapper) -> pa.Table | pa.RecordBatch:
    """Casts each column to the type that `mapper` returns for its type. Raises `ValueError` if a value would change."""
    for index, source_type in enumerate(rows.schema.types):
        if (target_type := mapper(source_type)) != source_type:
            field = rows.field(index)
            try:
                rows = rows.set_column(index, field.with_type(target_type), rows[index].cast(target_type))
            except pa.ArrowInvalid as error:
                raise ValueError(f"Column '{field.name}' has a value that {target_type} cannot hold: {error}") from None
    return rows


def iterate_leaves(array: pa.Array | pa.ChunkedArray) -> Iterator[pa.Array]:
    """Yields the arrays of scalars within `array`."""
    if isinstance(array, pa.ChunkedArray):
        children = array.chunks
    elif isinstance(array, pa.StructArray):
        children = array.flatten()
    elif isinstance(array, pa.ListArray | pa.FixedSizeListArray):
        children = [array.values]
    else:
        yield array
        return
    for child in children:
        yield from iterate_leaves(child)


def list_intervals(array: pa.Array | pa.ChunkedArray) -> list[pa.MonthDayNano]:
    leaves = (leaf for leaf in iterate_leaves(array) if pa.types.is_interval(leaf.type))
    return [interval for leaf in leaves for interval in leaf.to_pylist() if interval is not None]


def estimate_null_bytes(source: pa.DataType) -> int:
    """Returns about the size of one null in an array of the type `source`."""
    if isinstance(source, pa.FixedSizeListType):
        return int(source.list_size) * estimate_null_bytes(source.value_type)
    if isinstance(source, pa.StructType):
        return sum(estimate_null_bytes(field.type) for field in source)
    try:
        return max(1, int(source.bit_width) // 8)
    except ValueError:
        # The offset of a string or a list.
        return 4
