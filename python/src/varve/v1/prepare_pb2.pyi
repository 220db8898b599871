from varve.v1 import commit_pb2 as _commit_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ChangeSchema(_message.Message):
    __slots__ = ("table_metadata", "column", "added_type", "widened_type", "new_name", "drop", "sort_key")
    TABLE_METADATA_FIELD_NUMBER: _ClassVar[int]
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    ADDED_TYPE_FIELD_NUMBER: _ClassVar[int]
    WIDENED_TYPE_FIELD_NUMBER: _ClassVar[int]
    NEW_NAME_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    table_metadata: bytes
    column: str
    added_type: str
    widened_type: str
    new_name: str
    drop: bool
    sort_key: SortKey
    def __init__(self, table_metadata: _Optional[bytes] = ..., column: _Optional[str] = ..., added_type: _Optional[str] = ..., widened_type: _Optional[str] = ..., new_name: _Optional[str] = ..., drop: bool = ..., sort_key: _Optional[_Union[SortKey, _Mapping]] = ...) -> None: ...

class SortKey(_message.Message):
    __slots__ = ("columns",)
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    columns: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, columns: _Optional[_Iterable[str]] = ...) -> None: ...

class PlanUpsert(_message.Message):
    __slots__ = ("version", "table", "table_metadata", "columns", "key_rows", "order_column", "is_order_column_in_key", "may_merge_blocks", "omitted_fields")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TABLE_METADATA_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    KEY_ROWS_FIELD_NUMBER: _ClassVar[int]
    ORDER_COLUMN_FIELD_NUMBER: _ClassVar[int]
    IS_ORDER_COLUMN_IN_KEY_FIELD_NUMBER: _ClassVar[int]
    MAY_MERGE_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    OMITTED_FIELDS_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    table_metadata: bytes
    columns: _containers.RepeatedScalarFieldContainer[str]
    key_rows: _containers.RepeatedScalarFieldContainer[bytes]
    order_column: str
    is_order_column_in_key: bool
    may_merge_blocks: bool
    omitted_fields: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., table_metadata: _Optional[bytes] = ..., columns: _Optional[_Iterable[str]] = ..., key_rows: _Optional[_Iterable[bytes]] = ..., order_column: _Optional[str] = ..., is_order_column_in_key: bool = ..., may_merge_blocks: bool = ..., omitted_fields: _Optional[_Iterable[str]] = ...) -> None: ...

class UpsertPlan(_message.Message):
    __slots__ = ("change", "removals", "replaced_row_count", "skipped_rows")
    CHANGE_FIELD_NUMBER: _ClassVar[int]
    REMOVALS_FIELD_NUMBER: _ClassVar[int]
    REPLACED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_ROWS_FIELD_NUMBER: _ClassVar[int]
    change: _commit_pb2.TableChange
    removals: _containers.RepeatedCompositeFieldContainer[BlockRemoval]
    replaced_row_count: int
    skipped_rows: bytes
    def __init__(self, change: _Optional[_Union[_commit_pb2.TableChange, _Mapping]] = ..., removals: _Optional[_Iterable[_Union[BlockRemoval, _Mapping]]] = ..., replaced_row_count: _Optional[int] = ..., skipped_rows: _Optional[bytes] = ...) -> None: ...

class BlockRemoval(_message.Message):
    __slots__ = ("block_id", "vector_version", "deleted_rows", "uncompressed_size", "merged_blocks")
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    VECTOR_VERSION_FIELD_NUMBER: _ClassVar[int]
    DELETED_ROWS_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    MERGED_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    block_id: int
    vector_version: int
    deleted_rows: bytes
    uncompressed_size: int
    merged_blocks: _containers.RepeatedCompositeFieldContainer[BlockRemoval]
    def __init__(self, block_id: _Optional[int] = ..., vector_version: _Optional[int] = ..., deleted_rows: _Optional[bytes] = ..., uncompressed_size: _Optional[int] = ..., merged_blocks: _Optional[_Iterable[_Union[BlockRemoval, _Mapping]]] = ...) -> None: ...

class CopyRows(_message.Message):
    __slots__ = ("version", "table", "removal")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    REMOVAL_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    removal: BlockRemoval
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., removal: _Optional[_Union[BlockRemoval, _Mapping]] = ...) -> None: ...
