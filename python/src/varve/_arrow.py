"""Converts between data frames and the Arrow IPC streams that nodes exchange."""

import functools
import sys
from collections.abc import Iterator, Mapping
from typing import Any

import pyarrow as pa

from varve._objects import check_objects

_SMALL_FRAME_BYTES = 64 << 10
_MAX_CHUNK_BYTES = 3_400_000
_MAX_CHUNK_ROW_COUNT = 1 << 20

Frame = Any
"""A pyarrow table or record batch, a pandas or polars data frame, or anything else that `pyarrow.table` accepts."""


def is_small_frame(frame: Frame) -> bool:
    """Returns whether `frame` is Arrow data that takes only microseconds to serialize."""
    return isinstance(frame, pa.Table | pa.RecordBatch) and frame.get_total_buffer_size() <= _SMALL_FRAME_BYTES


def convert_frame(frame: Frame) -> pa.Table | pa.RecordBatch:
    """Returns `frame` in the layouts that nodes accept. A pandas index becomes a column only if it has a name."""
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    if isinstance(frame, pa.Table | pa.RecordBatch):
        table = frame
    elif pandas is not None and isinstance(frame, pandas.DataFrame):
        levels = [name for name in frame.index.names if name is not None and name not in frame.columns]
        frame = frame.reset_index(levels) if levels else frame
        table = pa.Table.from_pandas(frame, preserve_index=False)
        for index, (field, dtype) in enumerate(zip(table.schema, frame.dtypes, strict=True)):
            if pandas.api.types.is_object_dtype(dtype):
                check_objects(field.name, frame.iloc[:, index], field.type)
    elif polars is not None and isinstance(frame, polars.DataFrame):
        table = frame.to_arrow()
    else:
        table = pa.table(frame)
        if isinstance(frame, Mapping):
            for field, values in zip(table.schema, frame.values(), strict=True):
                check_objects(field.name, values, field.type)
    if table.num_columns == 0:
        raise ValueError("The frame has no column")
    for index, source_type in enumerate(table.schema.types):
        if (plain_type := _get_plain_type(source_type)) != source_type:
            table = table.set_column(index, table.field(index).with_type(plain_type), table[index].cast(plain_type))
    return table.replace_schema_metadata() if table.schema.metadata else table


def serialize_chunks(table: pa.Table | pa.RecordBatch) -> Iterator[bytes]:
    """Yields at least one stream, each with the rows of about one block."""
    if table.num_rows > _MAX_CHUNK_ROW_COUNT or (
        table.num_rows > 1 and table.get_total_buffer_size() > _MAX_CHUNK_BYTES and table.nbytes > _MAX_CHUNK_BYTES
    ):
        # Powers of two keep the boundaries, on which a replay depends, equal for other layouts of the same rows.
        boundary = 1 << ((table.num_rows - 1).bit_length() - 1)
        yield from serialize_chunks(table.slice(0, boundary))
        yield from serialize_chunks(table.slice(boundary))
        return
    yield b"".join((table.schema.serialize(), _combine_batches(table).serialize()))


def _combine_batches(table: pa.Table | pa.RecordBatch) -> pa.RecordBatch:
    """Avoids calls that release the interpreter lock, each of which costs a thread switch in a busy client."""
    batches = table.to_batches() if isinstance(table, pa.Table) else [table]
    if len(batches) > 1:
        return pa.concat_batches(batches)
    return (
        batches[0] if batches else pa.record_batch([pa.nulls(0, type_) for type_ in table.schema.types], table.schema)
    )


def decompress_batch(frame: bytes) -> pa.RecordBatch:
    return pa.ipc.open_stream(pa.CompressedInputStream(pa.BufferReader(frame), "zstd")).read_next_batch()


@functools.lru_cache(1024)
def _get_plain_type(source: pa.DataType) -> pa.DataType:
    if isinstance(source, pa.DictionaryType):
        return _get_plain_type(source.value_type)
    if isinstance(source, pa.BaseExtensionType) and source.extension_name not in ("arrow.uuid", "arrow.json"):
        raise TypeError(f"No column type holds the Arrow type {source}; cast the column first")
    if source in (pa.large_string(), pa.string_view()):
        return pa.string()
    if source in (pa.large_binary(), pa.binary_view()):
        return pa.binary()
    if isinstance(source, pa.MapType):
        return pa.map_(_get_plain_field(source.key_field), _get_plain_field(source.item_field))
    if isinstance(source, pa.FixedSizeListType):
        return pa.list_(_get_plain_field(source.value_field), source.list_size)
    if isinstance(source, pa.ListType | pa.LargeListType):
        return pa.list_(_get_plain_field(source.value_field))
    if isinstance(source, pa.StructType):
        return pa.struct(map(_get_plain_field, source))
    return source


def _get_plain_field(field: pa.Field) -> pa.Field:
    return field.with_type(_get_plain_type(field.type))
