"""Converts columns of Python objects, of which pyarrow alone would silently change some."""

import datetime as dt
import itertools
import uuid
from collections.abc import Iterable, Mapping, Set
from decimal import Decimal
from typing import Any

import pyarrow as pa

_EXACT_TYPES = frozenset({bool, int, float, str, bytes, dt.date, dt.timedelta})
# rows.proto describes it.
_ABSENT_KEY = "varve.absent"


def convert_objects(name: str, values: Iterable[object]) -> pa.Array | pa.ChunkedArray:
    """Raises `TypeError` or `ValueError` unless one Arrow type holds all `values` of the column `name` exactly."""
    is_bytes = isinstance(values, bytes | bytearray) or (isinstance(values, memoryview) and values.format == "B")
    # A data frame of pandas iterates its labels.
    is_frame = hasattr(type(values), "columns")
    if is_bytes or is_frame or isinstance(values, str | Mapping | Set) or not isinstance(values, Iterable):
        raise TypeError(f"Column '{name}' is one {type(values).__name__}; expected a sequence of values")
    objects: list[Any] = list(values)
    types = set(map(type, objects)) - {type(None)}
    if types == {uuid.UUID}:
        return pa.array([value and value.bytes for value in objects], pa.uuid())
    try:
        array = pa.array(objects)
        is_uniform = len(types) <= 1 and types <= _EXACT_TYPES
        stored_values = None if is_uniform else array.to_pylist()
    except (pa.ArrowException, OverflowError, TypeError) as error:
        if all(map(_is_map, objects)):
            return _convert_maps(name, objects)
        raise ValueError(f"No column type holds all values of column '{name}': {error}") from None
    if stored_values is not None:
        for value, stored in zip(objects, stored_values, strict=True):
            if not is_same_value(value, stored):
                raise ValueError(f"Column '{name}' has the type {array.type}, which cannot hold {value!r} exactly")
    if array.type == pa.struct([]):
        return _convert_maps(name, objects)
    marked_type = _mark_absent_keys(array.type, objects)
    return array if marked_type.equals(array.type, check_metadata=True) else pa.array(objects, marked_type)


def _is_map(value: object) -> bool:
    """pyarrow returns a map as a list of pairs. A dictionary whose keys are strings is a struct."""
    if isinstance(value, dict):
        return not any(isinstance(key, str) for key in value)
    return value is None or (
        isinstance(value, list) and all(isinstance(pair, tuple) and len(pair) == 2 for pair in value)
    )


def _convert_maps(name: str, maps: list[Any]) -> pa.Array:
    entry_lists = [list(value.items() if isinstance(value, dict) else value or ()) for value in maps]
    keys, items = ([entry[index] for entries in entry_lists for entry in entries] for index in (0, 1))
    if any(key is None for key in keys):
        raise ValueError(f"Column '{name}' has a map with the key None")
    offsets = pa.array(itertools.accumulate(map(len, entry_lists), initial=0), pa.int32())
    key_array = convert_objects(name, keys) if keys else pa.array([], pa.string())
    is_null = pa.array([value is None for value in maps])
    return pa.MapArray.from_arrays(offsets, key_array, convert_objects(name, items), mask=is_null)


def _mark_absent_keys(data_type: pa.DataType, values: list[Any]) -> pa.DataType:
    """A struct has a null for a key that only other dictionaries have. An upsert and a MAP must tell that from None."""
    if isinstance(data_type, pa.ListType) and pa.types.is_nested(data_type.value_type):
        elements = [element for value in values if isinstance(value, list | tuple) for element in value]
        return pa.list_(data_type.value_field.with_type(_mark_absent_keys(data_type.value_type, elements)))
    if not isinstance(data_type, pa.StructType):
        return data_type
    dictionaries = [value for value in values if isinstance(value, dict)]
    fields = []
    for field in data_type:
        children = [dictionary[field.name] for dictionary in dictionaries if field.name in dictionary]
        metadata = None
        if len(children) < len(dictionaries):
            has_null = any(is_same_value(child, None) for child in children if not hasattr(child, "__len__"))
            metadata = {_ABSENT_KEY: "some_nulls" if has_null else "all_nulls"}
        fields.append(pa.field(field.name, _mark_absent_keys(field.type, children), metadata=metadata))
    return pa.struct(fields)


def is_same_value(value: Any, stored: Any) -> bool:  # noqa: ANN401
    """Returns whether `stored`, which a conversion of `value` gave, holds all of it."""
    if value is None or stored is None:
        # NaT, which also differs from itself, is a null, and a NaN is not.
        return value is stored or (stored is None and not isinstance(value, float | Decimal) and bool(value != value))
    if isinstance(stored, dict):
        return (
            isinstance(value, dict)
            and value.keys() <= stored.keys()
            and all(is_same_value(value.get(key), field) for key, field in stored.items())
        )
    if isinstance(stored, list):
        is_sequence = not isinstance(value, str | bytes | Mapping) and len(value) == len(stored)
        return is_sequence and all(map(is_same_value, value, stored))
    if isinstance(stored, pa.MonthDayNano) and not isinstance(value, pa.MonthDayNano):
        # A DateOffset of pandas can also have a multiplier, or absolute fields such as day=31.
        # Without any field it is one day.
        return (
            getattr(value, "n", 0) == 1
            and not value.normalize
            and bool(value.kwds)
            and all(key.endswith("s") and count == int(count) for key, count in value.kwds.items())
        )
    if isinstance(value, pa.Scalar):
        return is_same_value(value.as_py(), stored)
    # NumPy compares its numbers after rounding them to a common type.
    kind = getattr(getattr(value, "dtype", None), "kind", None)
    value = value.item() if kind in ("b", "i", "u", "f") else value
    if isinstance(value, dt.datetime) and isinstance(stored, dt.datetime) and value.tzinfo and stored.tzinfo:
        # Times of different zones never compare equal within a repeated hour.
        return value.astimezone(dt.UTC) == stored.astimezone(dt.UTC)
    is_equal = value == stored or (value != value and stored != stored)
    return bool(is_equal) and isinstance(value, bool) == isinstance(stored, bool)
