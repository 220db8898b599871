from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class OffsetChange(_message.Message):
    __slots__ = ("name", "expected_value", "value", "reset")
    NAME_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VALUE_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    RESET_FIELD_NUMBER: _ClassVar[int]
    name: str
    expected_value: int
    value: int
    reset: bool
    def __init__(self, name: _Optional[str] = ..., expected_value: _Optional[int] = ..., value: _Optional[int] = ..., reset: bool = ...) -> None: ...

class ListOffsets(_message.Message):
    __slots__ = ("version", "prefix", "after_name", "limit")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    AFTER_NAME_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    version: int
    prefix: str
    after_name: str
    limit: int
    def __init__(self, version: _Optional[int] = ..., prefix: _Optional[str] = ..., after_name: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class OffsetPage(_message.Message):
    __slots__ = ("offsets", "has_more", "version")
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    offsets: _containers.RepeatedCompositeFieldContainer[OffsetDescriptor]
    has_more: bool
    version: int
    def __init__(self, offsets: _Optional[_Iterable[_Union[OffsetDescriptor, _Mapping]]] = ..., has_more: bool = ..., version: _Optional[int] = ...) -> None: ...

class OffsetDescriptor(_message.Message):
    __slots__ = ("name", "value", "changed_version")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    CHANGED_VERSION_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: int
    changed_version: int
    def __init__(self, name: _Optional[str] = ..., value: _Optional[int] = ..., changed_version: _Optional[int] = ...) -> None: ...
