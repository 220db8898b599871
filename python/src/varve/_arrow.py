"""The Arrow IPC streams that nodes exchange."""

import functools
import re
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa

from varve._frames import Frame, convert_to_arrow
from varve._types import cast_columns, estimate_null_bytes, has_shifted_offsets, map_leaf_types
from varve.v1.rows_pb2 import RowPage

_SMALL_FRAME_BYTES = 64 << 10
_MAX_CHUNK_BYTES = 3_400_000
_MAX_CHUNK_ROW_COUNT = 1 << 20
# A node converts a chunk within 64 MiB, and its vectors grow by doubling.
_MAX_CONVERTED_BYTES = 12 << 20
_DECIMAL_SCALE = re.compile(rb"DECIMAL\(\d+,(\d+)\)")


class SchemaInfo(NamedTuple):
    schema: pa.Schema
    names: tuple[str, ...]
    message: bytes
    is_plain: bool
    """Whether nodes accept the schema unchanged."""


# Comparing a few schemas is cheaper than hashing one.
_RECENT_SCHEMAS: deque[SchemaInfo] = deque(maxlen=16)


def describe_schema(schema: pa.Schema) -> SchemaInfo:
    for info in tuple(_RECENT_SCHEMAS):
        if schema.equals(info.schema, check_metadata=True):
            return info
    is_plain = not schema.metadata and all(_get_plain_type(type_) == type_ for type_ in schema.types)
    info = SchemaInfo(schema, tuple(schema.names), schema.serialize().to_pybytes(), is_plain)
    _RECENT_SCHEMAS.appendleft(info)
    return info


def is_small_frame(frame: Frame) -> bool:
    """Returns whether `frame` is Arrow data that takes only microseconds to serialize."""
    return isinstance(frame, pa.Table | pa.RecordBatch) and frame.get_total_buffer_size() <= _SMALL_FRAME_BYTES


def convert_frame(frame: Frame) -> pa.Table | pa.RecordBatch:
    """Returns `frame` in the layouts that nodes accept."""
    table = convert_to_arrow(frame)
    if table.num_columns == 0:
        raise ValueError("The frame has no column")
    if describe_schema(table.schema).is_plain:
        return table
    table = cast_columns(table, _get_plain_type)
    return table.replace_schema_metadata() if table.schema.metadata else table


@functools.lru_cache(256)
def read_column_widths(metadata: bytes) -> dict[str, int]:
    """Returns the size of a null by the lower-case name of each column, or nothing if `metadata` is no schema."""
    return {field.name.lower(): estimate_null_bytes(field.type) for field in _read_schema(metadata)}


def read_decimal_scales(metadata: bytes) -> dict[str, set[tuple[bytes, ...]]]:
    """Returns, by the lower-case name of each column with decimals, the scales within each of its stored types."""
    scales: dict[str, set[tuple[bytes, ...]]] = {}
    for field in _read_schema(metadata):
        for key, type_name in (field.metadata or {}).items():
            if key.startswith((b"varve.type", b"varve.stored_type.")) and (found := _DECIMAL_SCALE.findall(type_name)):
                scales.setdefault(field.name.lower(), set()).add(tuple(found))
    return scales


class ColumnIds(NamedTuple):
    """A column's id is its first stored name, which no rename changes."""

    by_lower_name: dict[str, bytes]
    names: dict[bytes, str]
    dropped: frozenset[bytes]


@functools.lru_cache(256)
def read_column_ids(metadata: bytes) -> ColumnIds:
    schema = _read_schema(metadata)
    return ColumnIds(
        {field.name.lower(): _get_stored_name(field) for field in schema},
        {_get_stored_name(field): field.name for field in schema},
        frozenset(name for key, name in (schema.metadata or {}).items() if key.startswith(b"varve.dropped_name.")),
    )


def rename_columns(chunk: bytes, names: tuple[str, ...]) -> bytes:
    rows = pa.ipc.open_stream(chunk).read_next_batch()
    schema = pa.schema(field.with_name(name) for field, name in zip(rows.schema, names, strict=True))
    return b"".join((schema.serialize(), rows.serialize()))


def _get_stored_name(field: pa.Field) -> bytes:
    return bytes((field.metadata or {}).get(b"varve.stored_name.0", field.name.encode()))


def _read_schema(metadata: bytes) -> pa.Schema:
    try:
        return pa.ipc.read_schema(pa.py_buffer(metadata.partition(b"\n")[2]))
    except (pa.ArrowInvalid, OSError):
        return pa.schema([])


def compute_max_row_count(columns: tuple[str, ...], metadata: bytes) -> int:
    """Returns the limit of a chunk for the table with `metadata`, in whose types nulls and small numbers grow."""
    widths = read_column_widths(metadata)
    return max(1, _MAX_CONVERTED_BYTES // max(1, sum(widths.get(name.lower(), 4) for name in columns)))


def split_chunk(chunk: bytes, max_row_count: int) -> Iterator[bytes]:
    rows = pa.ipc.open_stream(chunk).read_next_batch()
    return serialize_chunks(rows, max_row_count) if len(rows) > max_row_count else iter([chunk])


def serialize_chunks(table: pa.Table | pa.RecordBatch, max_row_count: int = _MAX_CHUNK_ROW_COUNT) -> Iterator[bytes]:
    """Yields at least one stream, each with the rows of about one block."""
    if table.num_rows > max_row_count or (
        table.num_rows > 1 and table.get_total_buffer_size() > _MAX_CHUNK_BYTES and table.nbytes > _MAX_CHUNK_BYTES
    ):
        # Powers of two keep the boundaries, on which a replay depends, equal for other layouts of the same rows.
        boundary = 1 << ((table.num_rows - 1).bit_length() - 1)
        yield from serialize_chunks(table.slice(0, boundary), max_row_count)
        yield from serialize_chunks(table.slice(boundary), max_row_count)
        return
    yield b"".join((describe_schema(table.schema).message, _combine_batches(table).serialize()))


def _combine_batches(table: pa.Table | pa.RecordBatch) -> pa.RecordBatch:
    """Avoids calls that release the interpreter lock, each of which costs a thread switch in a busy client."""
    batches = table.to_batches() if isinstance(table, pa.Table) else [table]
    # The serializer of pyarrow 20 moves the values to their first offset, but rebases the offsets only of a slice.
    if len(batches) > 1 or (batches and any(map(has_shifted_offsets, batches[0].columns))):
        return pa.concat_batches(batches)
    return (
        batches[0] if batches else pa.record_batch([pa.nulls(0, type_) for type_ in table.schema.types], table.schema)
    )


def decompress_batch(page: RowPage) -> pa.RecordBatch:
    return pa.ipc.open_stream(pa.decompress(page.compressed_rows, page.uncompressed_size, "zstd")).read_next_batch()


def _get_plain_type(source: pa.DataType) -> pa.DataType:
    return map_leaf_types(source, _get_plain_scalar_type)


def _get_plain_scalar_type(source: pa.DataType) -> pa.DataType:
    if isinstance(source, pa.BaseExtensionType) and source.extension_name not in ("arrow.uuid", "arrow.json"):
        raise TypeError(f"No column type holds the Arrow type {source}; cast the column first")
    if source in (pa.large_string(), pa.string_view()):
        return pa.string()
    if source in (pa.large_binary(), pa.binary_view()):
        return pa.binary()
    return source
