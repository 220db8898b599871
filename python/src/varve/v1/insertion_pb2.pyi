from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Insertion(_message.Message):
    __slots__ = ("block_count", "bounds")
    BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    BOUNDS_FIELD_NUMBER: _ClassVar[int]
    block_count: int
    bounds: _containers.RepeatedCompositeFieldContainer[ColumnBounds]
    def __init__(self, block_count: _Optional[int] = ..., bounds: _Optional[_Iterable[_Union[ColumnBounds, _Mapping]]] = ...) -> None: ...

class NoInsertion(_message.Message):
    __slots__ = ("since_version", "bounds")
    SINCE_VERSION_FIELD_NUMBER: _ClassVar[int]
    BOUNDS_FIELD_NUMBER: _ClassVar[int]
    since_version: int
    bounds: _containers.RepeatedCompositeFieldContainer[ColumnBounds]
    def __init__(self, since_version: _Optional[int] = ..., bounds: _Optional[_Iterable[_Union[ColumnBounds, _Mapping]]] = ...) -> None: ...

class ColumnBounds(_message.Message):
    __slots__ = ("column", "lower", "upper", "hashes")
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    LOWER_FIELD_NUMBER: _ClassVar[int]
    UPPER_FIELD_NUMBER: _ClassVar[int]
    HASHES_FIELD_NUMBER: _ClassVar[int]
    column: str
    lower: bytes
    upper: bytes
    hashes: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, column: _Optional[str] = ..., lower: _Optional[bytes] = ..., upper: _Optional[bytes] = ..., hashes: _Optional[_Iterable[int]] = ...) -> None: ...
