from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class KeyFilter(_message.Message):
    __slots__ = ("stored_name", "ranges", "terms", "is_union")
    STORED_NAME_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    TERMS_FIELD_NUMBER: _ClassVar[int]
    IS_UNION_FIELD_NUMBER: _ClassVar[int]
    stored_name: str
    ranges: _containers.RepeatedCompositeFieldContainer[KeyRange]
    terms: _containers.RepeatedCompositeFieldContainer[KeyFilter]
    is_union: bool
    def __init__(self, stored_name: _Optional[str] = ..., ranges: _Optional[_Iterable[_Union[KeyRange, _Mapping]]] = ..., terms: _Optional[_Iterable[_Union[KeyFilter, _Mapping]]] = ..., is_union: bool = ...) -> None: ...

class KeyRange(_message.Message):
    __slots__ = ("lower", "upper")
    LOWER_FIELD_NUMBER: _ClassVar[int]
    UPPER_FIELD_NUMBER: _ClassVar[int]
    lower: bytes
    upper: bytes
    def __init__(self, lower: _Optional[bytes] = ..., upper: _Optional[bytes] = ...) -> None: ...

class PlanScan(_message.Message):
    __slots__ = ("version", "table", "duckdb_plan", "stub_name", "joined_tables")
    class JoinedTablesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    DUCKDB_PLAN_FIELD_NUMBER: _ClassVar[int]
    STUB_NAME_FIELD_NUMBER: _ClassVar[int]
    JOINED_TABLES_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    duckdb_plan: str
    stub_name: str
    joined_tables: _containers.ScalarMap[str, str]
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., duckdb_plan: _Optional[str] = ..., stub_name: _Optional[str] = ..., joined_tables: _Optional[_Mapping[str, str]] = ...) -> None: ...
