"""Widens the packed columns of a page to Arrow arrays. Each step is one vectorized call, which releases the GIL."""

import pyarrow as pa
import pyarrow.compute as pc

from varve.v1.rows_pb2 import PackedColumn, PackedIntegers

MAX_SHORT_DECIMAL_PRECISION = 18

_UNSIGNED_TYPES = {1: pa.uint8(), 2: pa.uint16(), 4: pa.uint32(), 8: pa.int64()}
_SIGNED_TYPES = {1: pa.bool_(), 8: pa.int8(), 16: pa.int16(), 32: pa.int32(), 64: pa.int64()}


def is_text_type(source: pa.DataType) -> bool:
    return source in (pa.string(), pa.binary())


def can_pack(source: pa.DataType) -> bool:
    if pa.types.is_decimal(source):
        return bool(source.precision <= MAX_SHORT_DECIMAL_PRECISION)
    return is_text_type(source) or (pa.types.is_primitive(source) and source != pa.null() and source.bit_width <= 64)


def get_compact_type(source: pa.DataType) -> pa.DataType:
    """Returns the type in which `unpack_column` gives the values of `source` with the least work."""
    if is_text_type(source):
        return pa.dictionary(pa.int32(), source)
    if pa.types.is_decimal(source) and can_pack(source):
        return pa.decimal64(source.precision, source.scale)
    return source


def add_codes(strings: pa.Array) -> pa.DictionaryArray:
    """Returns `strings`, whose offset is 0, as a dictionary with an entry for each."""
    codes = pc.cumulative_sum(pa.repeat(pa.scalar(1, pa.int32()), len(strings)), start=pa.scalar(-1, pa.int32()))
    codes = pa.Array.from_buffers(pa.int32(), len(strings), [strings.buffers()[0], codes.buffers()[1]])
    return pa.DictionaryArray.from_arrays(codes, strings, safe=False)


def unpack_column(column: PackedColumn, row_count: int, target: pa.DataType) -> pa.Array:
    """`target` is the column's type, or its compact one."""
    validity = pa.py_buffer(bitmap) if (bitmap := column.validity) else None
    if not column.HasField("offsets"):
        compact = get_compact_type(target)
        values = _unpack_integers(column.values, _SIGNED_TYPES[compact.bit_width])
        array = pa.Array.from_buffers(compact, row_count, [validity, values])
        return array if compact == target else array.cast(target, safe=False)
    is_compact = pa.types.is_dictionary(target)
    has_codes = column.HasField("values")
    offsets = _unpack_integers(column.offsets, pa.int32())
    text = pa.decompress(column.compressed_text, column.text_size, "zstd")
    strings = pa.Array.from_buffers(
        target.value_type if is_compact else target,
        column.offsets.count - 1,
        [None if has_codes else validity, offsets, text],
    )
    if not has_codes:
        return add_codes(strings) if is_compact else strings
    codes = pa.Array.from_buffers(pa.int32(), row_count, [validity, _unpack_integers(column.values, pa.int32())])
    return pa.DictionaryArray.from_arrays(codes, strings, safe=False) if is_compact else strings.take(codes)


def _unpack_integers(packed: PackedIntegers, target: pa.DataType) -> pa.Buffer:
    """Returns the low bits of the numbers, as the values of a `target` array."""
    if differences := packed.differences:
        source = _UNSIGNED_TYPES[len(differences) // packed.count]
        numbers = pa.Array.from_buffers(source, packed.count, [None, pa.py_buffer(differences)])
        if packed.base:
            numbers = pc.add(numbers.cast(pa.int64()), pa.scalar(packed.base, pa.int64()))
    else:
        numbers = pa.repeat(pa.scalar(packed.base, pa.int64()), packed.count)
    if packed.HasField("start"):
        numbers = pc.cumulative_sum(numbers.cast(pa.int64()), start=pa.scalar(packed.start, pa.int64()))
    return numbers.cast(target, safe=False).buffers()[1]
