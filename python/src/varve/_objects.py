"""Refuses the Python objects that pyarrow converts with a silent loss."""

import datetime as dt
from collections.abc import Iterable

import pyarrow as pa


def check_objects(name: str, values: Iterable[object], arrow_type: pa.DataType) -> None:
    """Raises an error unless `arrow_type`, which pyarrow inferred for `values`, holds each of them exactly."""
    if isinstance(values, str | bytes):
        raise TypeError(f"Column '{name}' is one {type(values).__name__}; expected a sequence of values")
    has_objects = isinstance(values, list | tuple) or str(getattr(values, "dtype", None)) == "object"
    if has_objects and _has_temporal_type(arrow_type):
        for value in values:
            if not _is_exact(value, arrow_type):
                raise ValueError(f"Column '{name}' has the type {arrow_type}, which cannot hold {value!r} exactly")


def _has_temporal_type(arrow_type: pa.DataType) -> bool:
    children = (arrow_type.field(index).type for index in range(arrow_type.num_fields))
    return bool(pa.types.is_temporal(arrow_type)) or any(map(_has_temporal_type, children))


def _is_exact(value: object, arrow_type: pa.DataType) -> bool:
    # Only the NaT of pandas, which is a null, differs from itself.
    if isinstance(value, dt.datetime) and value == value:
        return (
            isinstance(arrow_type, pa.TimestampType)
            and (value.tzinfo is None) == (arrow_type.tz is None)
            and (arrow_type.unit == "ns" or not getattr(value, "nanosecond", 0))
        )
    if isinstance(value, dt.timedelta):
        return bool(arrow_type == pa.duration("ns")) or not getattr(value, "nanoseconds", 0)
    if isinstance(value, dt.time):
        return value.tzinfo is None
    if isinstance(value, dict) and isinstance(arrow_type, pa.StructType):
        return all(_is_exact(value.get(field.name), field.type) for field in arrow_type)
    if isinstance(value, list | tuple) and isinstance(arrow_type, pa.ListType):
        return all(_is_exact(element, arrow_type.value_type) for element in value)
    return True
