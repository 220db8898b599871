from varve.v1 import commit_pb2 as _commit_pb2
from varve.v1 import filter_pb2 as _filter_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CommitRows(_message.Message):
    __slots__ = ("commit", "rows")
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    commit: _commit_pb2.Commit
    rows: bytes
    def __init__(self, commit: _Optional[_Union[_commit_pb2.Commit, _Mapping]] = ..., rows: _Optional[bytes] = ...) -> None: ...

class EncodeRows(_message.Message):
    __slots__ = ("table_metadata", "rows")
    TABLE_METADATA_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    table_metadata: bytes
    rows: bytes
    def __init__(self, table_metadata: _Optional[bytes] = ..., rows: _Optional[bytes] = ...) -> None: ...

class EncodedRows(_message.Message):
    __slots__ = ("new_table_metadata", "blocks", "row_hashes", "deleted_rows", "move", "omitted_fields")
    NEW_TABLE_METADATA_FIELD_NUMBER: _ClassVar[int]
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    ROW_HASHES_FIELD_NUMBER: _ClassVar[int]
    DELETED_ROWS_FIELD_NUMBER: _ClassVar[int]
    MOVE_FIELD_NUMBER: _ClassVar[int]
    OMITTED_FIELDS_FIELD_NUMBER: _ClassVar[int]
    new_table_metadata: bytes
    blocks: _containers.RepeatedCompositeFieldContainer[_commit_pb2.NewBlock]
    row_hashes: _containers.RepeatedScalarFieldContainer[bytes]
    deleted_rows: _containers.RepeatedScalarFieldContainer[int]
    move: _commit_pb2.RowMove
    omitted_fields: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, new_table_metadata: _Optional[bytes] = ..., blocks: _Optional[_Iterable[_Union[_commit_pb2.NewBlock, _Mapping]]] = ..., row_hashes: _Optional[_Iterable[bytes]] = ..., deleted_rows: _Optional[_Iterable[int]] = ..., move: _Optional[_Union[_commit_pb2.RowMove, _Mapping]] = ..., omitted_fields: _Optional[_Iterable[str]] = ...) -> None: ...

class ReadRows(_message.Message):
    __slots__ = ("version", "table", "block_id", "table_metadata", "columns", "first_row", "filter", "head", "selected_rows", "packed_blocks")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_METADATA_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    FIRST_ROW_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    SELECTED_ROWS_FIELD_NUMBER: _ClassVar[int]
    PACKED_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    block_id: int
    table_metadata: bytes
    columns: _containers.RepeatedScalarFieldContainer[str]
    first_row: int
    filter: _filter_pb2.KeyFilter
    head: _commit_pb2.StoredRange
    selected_rows: bytes
    packed_blocks: _containers.RepeatedCompositeFieldContainer[BlockSelection]
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., block_id: _Optional[int] = ..., table_metadata: _Optional[bytes] = ..., columns: _Optional[_Iterable[str]] = ..., first_row: _Optional[int] = ..., filter: _Optional[_Union[_filter_pb2.KeyFilter, _Mapping]] = ..., head: _Optional[_Union[_commit_pb2.StoredRange, _Mapping]] = ..., selected_rows: _Optional[bytes] = ..., packed_blocks: _Optional[_Iterable[_Union[BlockSelection, _Mapping]]] = ...) -> None: ...

class BlockSelection(_message.Message):
    __slots__ = ("block_id", "head", "selected_rows")
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    SELECTED_ROWS_FIELD_NUMBER: _ClassVar[int]
    block_id: int
    head: _commit_pb2.StoredRange
    selected_rows: bytes
    def __init__(self, block_id: _Optional[int] = ..., head: _Optional[_Union[_commit_pb2.StoredRange, _Mapping]] = ..., selected_rows: _Optional[bytes] = ...) -> None: ...

class RowPage(_message.Message):
    __slots__ = ("compressed_rows", "total_row_count", "uncompressed_size", "packed_block_count", "packed_columns")
    COMPRESSED_ROWS_FIELD_NUMBER: _ClassVar[int]
    TOTAL_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    PACKED_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    PACKED_COLUMNS_FIELD_NUMBER: _ClassVar[int]
    compressed_rows: bytes
    total_row_count: int
    uncompressed_size: int
    packed_block_count: int
    packed_columns: _containers.RepeatedCompositeFieldContainer[PackedColumn]
    def __init__(self, compressed_rows: _Optional[bytes] = ..., total_row_count: _Optional[int] = ..., uncompressed_size: _Optional[int] = ..., packed_block_count: _Optional[int] = ..., packed_columns: _Optional[_Iterable[_Union[PackedColumn, _Mapping]]] = ...) -> None: ...

class PackedColumn(_message.Message):
    __slots__ = ("validity", "values", "offsets", "compressed_text", "text_size")
    VALIDITY_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    COMPRESSED_TEXT_FIELD_NUMBER: _ClassVar[int]
    TEXT_SIZE_FIELD_NUMBER: _ClassVar[int]
    validity: bytes
    values: PackedIntegers
    offsets: PackedIntegers
    compressed_text: bytes
    text_size: int
    def __init__(self, validity: _Optional[bytes] = ..., values: _Optional[_Union[PackedIntegers, _Mapping]] = ..., offsets: _Optional[_Union[PackedIntegers, _Mapping]] = ..., compressed_text: _Optional[bytes] = ..., text_size: _Optional[int] = ...) -> None: ...

class PackedIntegers(_message.Message):
    __slots__ = ("count", "differences", "base", "start")
    COUNT_FIELD_NUMBER: _ClassVar[int]
    DIFFERENCES_FIELD_NUMBER: _ClassVar[int]
    BASE_FIELD_NUMBER: _ClassVar[int]
    START_FIELD_NUMBER: _ClassVar[int]
    count: int
    differences: bytes
    base: int
    start: int
    def __init__(self, count: _Optional[int] = ..., differences: _Optional[bytes] = ..., base: _Optional[int] = ..., start: _Optional[int] = ...) -> None: ...

class PlanChanges(_message.Message):
    __slots__ = ("table", "from_version", "to_version")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    FROM_VERSION_FIELD_NUMBER: _ClassVar[int]
    TO_VERSION_FIELD_NUMBER: _ClassVar[int]
    table: str
    from_version: int
    to_version: int
    def __init__(self, table: _Optional[str] = ..., from_version: _Optional[int] = ..., to_version: _Optional[int] = ...) -> None: ...

class ChangePlan(_message.Message):
    __slots__ = ("blocks", "last_version")
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    LAST_VERSION_FIELD_NUMBER: _ClassVar[int]
    blocks: _containers.RepeatedCompositeFieldContainer[ChangedBlock]
    last_version: int
    def __init__(self, blocks: _Optional[_Iterable[_Union[ChangedBlock, _Mapping]]] = ..., last_version: _Optional[int] = ...) -> None: ...

class ChangedBlock(_message.Message):
    __slots__ = ("version", "is_delete", "block_id", "selected_rows", "head", "row_count", "stored_size", "uncompressed_size")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    IS_DELETE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    SELECTED_ROWS_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_SIZE_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    version: int
    is_delete: bool
    block_id: int
    selected_rows: bytes
    head: _commit_pb2.StoredRange
    row_count: int
    stored_size: int
    uncompressed_size: int
    def __init__(self, version: _Optional[int] = ..., is_delete: bool = ..., block_id: _Optional[int] = ..., selected_rows: _Optional[bytes] = ..., head: _Optional[_Union[_commit_pb2.StoredRange, _Mapping]] = ..., row_count: _Optional[int] = ..., stored_size: _Optional[int] = ..., uncompressed_size: _Optional[int] = ...) -> None: ...
