from varve.v1 import commit_pb2 as _commit_pb2
from varve.v1 import filter_pb2 as _filter_pb2
from varve.v1 import policy_pb2 as _policy_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetSnapshot(_message.Message):
    __slots__ = ("version", "as_of_time_ms", "tag", "as_of_age_ms")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    AS_OF_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TAG_FIELD_NUMBER: _ClassVar[int]
    AS_OF_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    version: int
    as_of_time_ms: int
    tag: str
    as_of_age_ms: int
    def __init__(self, version: _Optional[int] = ..., as_of_time_ms: _Optional[int] = ..., tag: _Optional[str] = ..., as_of_age_ms: _Optional[int] = ...) -> None: ...

class SnapshotDescriptor(_message.Message):
    __slots__ = ("version", "commit_time_ms", "age_time_ms", "restore_version", "has_deletion_vectors", "tag_id", "import_id", "first_unshared_block_id")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    AGE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    RESTORE_VERSION_FIELD_NUMBER: _ClassVar[int]
    HAS_DELETION_VECTORS_FIELD_NUMBER: _ClassVar[int]
    TAG_ID_FIELD_NUMBER: _ClassVar[int]
    IMPORT_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_UNSHARED_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    version: int
    commit_time_ms: int
    age_time_ms: int
    restore_version: int
    has_deletion_vectors: bool
    tag_id: int
    import_id: int
    first_unshared_block_id: int
    def __init__(self, version: _Optional[int] = ..., commit_time_ms: _Optional[int] = ..., age_time_ms: _Optional[int] = ..., restore_version: _Optional[int] = ..., has_deletion_vectors: bool = ..., tag_id: _Optional[int] = ..., import_id: _Optional[int] = ..., first_unshared_block_id: _Optional[int] = ...) -> None: ...

class ListTables(_message.Message):
    __slots__ = ("version", "after_table", "limit")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    AFTER_TABLE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    version: int
    after_table: str
    limit: int
    def __init__(self, version: _Optional[int] = ..., after_table: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class TablePage(_message.Message):
    __slots__ = ("tables", "has_more")
    TABLES_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    tables: _containers.RepeatedCompositeFieldContainer[TableDescriptor]
    has_more: bool
    def __init__(self, tables: _Optional[_Iterable[_Union[TableDescriptor, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class TableDescriptor(_message.Message):
    __slots__ = ("name", "metadata")
    NAME_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    name: str
    metadata: bytes
    def __init__(self, name: _Optional[str] = ..., metadata: _Optional[bytes] = ...) -> None: ...

class ListBlocks(_message.Message):
    __slots__ = ("version", "table", "after_block_id", "limit", "accepts_deletion_vectors", "filter")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    AFTER_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_DELETION_VECTORS_FIELD_NUMBER: _ClassVar[int]
    FILTER_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    after_block_id: int
    limit: int
    accepts_deletion_vectors: bool
    filter: _filter_pb2.KeyFilter
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., after_block_id: _Optional[int] = ..., limit: _Optional[int] = ..., accepts_deletion_vectors: bool = ..., filter: _Optional[_Union[_filter_pb2.KeyFilter, _Mapping]] = ...) -> None: ...

class BlockPage(_message.Message):
    __slots__ = ("blocks", "has_more", "table", "table_generation", "last_block_id")
    BLOCKS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TABLE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    LAST_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    blocks: _containers.RepeatedCompositeFieldContainer[BlockDescriptor]
    has_more: bool
    table: TableDescriptor
    table_generation: bytes
    last_block_id: int
    def __init__(self, blocks: _Optional[_Iterable[_Union[BlockDescriptor, _Mapping]]] = ..., has_more: bool = ..., table: _Optional[_Union[TableDescriptor, _Mapping]] = ..., table_generation: _Optional[bytes] = ..., last_block_id: _Optional[int] = ...) -> None: ...

class BlockDescriptor(_message.Message):
    __slots__ = ("id", "added_version", "content_hash", "uncompressed_size", "stored_size", "metadata", "head", "deletion_vector")
    ID_FIELD_NUMBER: _ClassVar[int]
    ADDED_VERSION_FIELD_NUMBER: _ClassVar[int]
    CONTENT_HASH_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    STORED_SIZE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    DELETION_VECTOR_FIELD_NUMBER: _ClassVar[int]
    id: int
    added_version: int
    content_hash: bytes
    uncompressed_size: int
    stored_size: int
    metadata: bytes
    head: _commit_pb2.StoredRange
    deletion_vector: DeletionVector
    def __init__(self, id: _Optional[int] = ..., added_version: _Optional[int] = ..., content_hash: _Optional[bytes] = ..., uncompressed_size: _Optional[int] = ..., stored_size: _Optional[int] = ..., metadata: _Optional[bytes] = ..., head: _Optional[_Union[_commit_pb2.StoredRange, _Mapping]] = ..., deletion_vector: _Optional[_Union[DeletionVector, _Mapping]] = ...) -> None: ...

class DeletionVector(_message.Message):
    __slots__ = ("version", "rows")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    version: int
    rows: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, version: _Optional[int] = ..., rows: _Optional[_Iterable[int]] = ...) -> None: ...

class ReadBlock(_message.Message):
    __slots__ = ("version", "table", "block_id", "max_stored_size", "accepts_sections", "ranges", "accepts_deletion_vectors")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    MAX_STORED_SIZE_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_SECTIONS_FIELD_NUMBER: _ClassVar[int]
    RANGES_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_DELETION_VECTORS_FIELD_NUMBER: _ClassVar[int]
    version: int
    table: str
    block_id: int
    max_stored_size: int
    accepts_sections: bool
    ranges: _containers.RepeatedCompositeFieldContainer[_commit_pb2.StoredRange]
    accepts_deletion_vectors: bool
    def __init__(self, version: _Optional[int] = ..., table: _Optional[str] = ..., block_id: _Optional[int] = ..., max_stored_size: _Optional[int] = ..., accepts_sections: bool = ..., ranges: _Optional[_Iterable[_Union[_commit_pb2.StoredRange, _Mapping]]] = ..., accepts_deletion_vectors: bool = ...) -> None: ...

class BlockContent(_message.Message):
    __slots__ = ("block", "data")
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    DATA_FIELD_NUMBER: _ClassVar[int]
    block: BlockDescriptor
    data: bytes
    def __init__(self, block: _Optional[_Union[BlockDescriptor, _Mapping]] = ..., data: _Optional[bytes] = ...) -> None: ...

class ListHistory(_message.Message):
    __slots__ = ("min_version", "max_version", "limit", "oldest_first")
    MIN_VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_VERSION_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    OLDEST_FIRST_FIELD_NUMBER: _ClassVar[int]
    min_version: int
    max_version: int
    limit: int
    oldest_first: bool
    def __init__(self, min_version: _Optional[int] = ..., max_version: _Optional[int] = ..., limit: _Optional[int] = ..., oldest_first: bool = ...) -> None: ...

class HistoryPage(_message.Message):
    __slots__ = ("manifests", "has_more")
    MANIFESTS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    manifests: _containers.RepeatedCompositeFieldContainer[Manifest]
    has_more: bool
    def __init__(self, manifests: _Optional[_Iterable[_Union[Manifest, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class Manifest(_message.Message):
    __slots__ = ("version", "commit_time_ms", "request_id", "idempotency_key", "message", "tables", "log_position", "restored_version", "restored_tables", "max_commit_time_ms")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    RESTORED_VERSION_FIELD_NUMBER: _ClassVar[int]
    RESTORED_TABLES_FIELD_NUMBER: _ClassVar[int]
    MAX_COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    version: int
    commit_time_ms: int
    request_id: str
    idempotency_key: str
    message: str
    tables: _containers.RepeatedCompositeFieldContainer[TableDelta]
    log_position: int
    restored_version: int
    restored_tables: _containers.RepeatedScalarFieldContainer[str]
    max_commit_time_ms: int
    def __init__(self, version: _Optional[int] = ..., commit_time_ms: _Optional[int] = ..., request_id: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., message: _Optional[str] = ..., tables: _Optional[_Iterable[_Union[TableDelta, _Mapping]]] = ..., log_position: _Optional[int] = ..., restored_version: _Optional[int] = ..., restored_tables: _Optional[_Iterable[str]] = ..., max_commit_time_ms: _Optional[int] = ...) -> None: ...

class TableDelta(_message.Message):
    __slots__ = ("table", "first_block_id", "added_block_count", "removed_block_ids", "created", "truncated", "dropped", "metadata_changed", "inserted_block_count", "marked_block_ids", "marked_row_count", "rows_unchanged", "deleted_rows")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    FIRST_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    ADDED_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    REMOVED_BLOCK_IDS_FIELD_NUMBER: _ClassVar[int]
    CREATED_FIELD_NUMBER: _ClassVar[int]
    TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    DROPPED_FIELD_NUMBER: _ClassVar[int]
    METADATA_CHANGED_FIELD_NUMBER: _ClassVar[int]
    INSERTED_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    MARKED_BLOCK_IDS_FIELD_NUMBER: _ClassVar[int]
    MARKED_ROW_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROWS_UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    DELETED_ROWS_FIELD_NUMBER: _ClassVar[int]
    table: str
    first_block_id: int
    added_block_count: int
    removed_block_ids: _containers.RepeatedScalarFieldContainer[int]
    created: bool
    truncated: bool
    dropped: bool
    metadata_changed: bool
    inserted_block_count: int
    marked_block_ids: _containers.RepeatedScalarFieldContainer[int]
    marked_row_count: int
    rows_unchanged: bool
    deleted_rows: _containers.RepeatedCompositeFieldContainer[_commit_pb2.RowMarks]
    def __init__(self, table: _Optional[str] = ..., first_block_id: _Optional[int] = ..., added_block_count: _Optional[int] = ..., removed_block_ids: _Optional[_Iterable[int]] = ..., created: bool = ..., truncated: bool = ..., dropped: bool = ..., metadata_changed: bool = ..., inserted_block_count: _Optional[int] = ..., marked_block_ids: _Optional[_Iterable[int]] = ..., marked_row_count: _Optional[int] = ..., rows_unchanged: bool = ..., deleted_rows: _Optional[_Iterable[_Union[_commit_pb2.RowMarks, _Mapping]]] = ...) -> None: ...

class ListDatabases(_message.Message):
    __slots__ = ("shard", "after_database", "limit", "with_usage", "only_auto_compacted", "prefix", "scope", "activity_start_time_ms")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    AFTER_DATABASE_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WITH_USAGE_FIELD_NUMBER: _ClassVar[int]
    ONLY_AUTO_COMPACTED_FIELD_NUMBER: _ClassVar[int]
    PREFIX_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    ACTIVITY_START_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    shard: int
    after_database: str
    limit: int
    with_usage: bool
    only_auto_compacted: bool
    prefix: str
    scope: DatabaseScope
    activity_start_time_ms: int
    def __init__(self, shard: _Optional[int] = ..., after_database: _Optional[str] = ..., limit: _Optional[int] = ..., with_usage: bool = ..., only_auto_compacted: bool = ..., prefix: _Optional[str] = ..., scope: _Optional[_Union[DatabaseScope, _Mapping]] = ..., activity_start_time_ms: _Optional[int] = ...) -> None: ...

class DatabaseScope(_message.Message):
    __slots__ = ("names", "prefixes")
    NAMES_FIELD_NUMBER: _ClassVar[int]
    PREFIXES_FIELD_NUMBER: _ClassVar[int]
    names: _containers.RepeatedScalarFieldContainer[str]
    prefixes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, names: _Optional[_Iterable[str]] = ..., prefixes: _Optional[_Iterable[str]] = ...) -> None: ...

class DatabasePage(_message.Message):
    __slots__ = ("databases", "has_more")
    DATABASES_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    databases: _containers.RepeatedCompositeFieldContainer[DatabaseDescriptor]
    has_more: bool
    def __init__(self, databases: _Optional[_Iterable[_Union[DatabaseDescriptor, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class DatabaseDescriptor(_message.Message):
    __slots__ = ("name", "version", "commit_time_ms", "usage")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    USAGE_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    commit_time_ms: int
    usage: _policy_pb2.UsageDescriptor
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., commit_time_ms: _Optional[int] = ..., usage: _Optional[_Union[_policy_pb2.UsageDescriptor, _Mapping]] = ...) -> None: ...
