from varve.v1 import insertion_pb2 as _insertion_pb2
from varve.v1 import offset_pb2 as _offset_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CreateDatabase(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class DropDatabase(_message.Message):
    __slots__ = ("force", "max_horizon", "observed_version", "unfinished_restore_id", "observed_import_id")
    FORCE_FIELD_NUMBER: _ClassVar[int]
    MAX_HORIZON_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_RESTORE_ID_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_IMPORT_ID_FIELD_NUMBER: _ClassVar[int]
    force: bool
    max_horizon: int
    observed_version: int
    unfinished_restore_id: int
    observed_import_id: int
    def __init__(self, force: bool = ..., max_horizon: _Optional[int] = ..., observed_version: _Optional[int] = ..., unfinished_restore_id: _Optional[int] = ..., observed_import_id: _Optional[int] = ...) -> None: ...

class Commit(_message.Message):
    __slots__ = ("changes", "expected_version", "tables_unchanged", "message", "offsets", "transaction", "batch_count", "max_restore_version")
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLES_UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OFFSETS_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    BATCH_COUNT_FIELD_NUMBER: _ClassVar[int]
    MAX_RESTORE_VERSION_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[TableChange]
    expected_version: int
    tables_unchanged: TablesUnchanged
    message: str
    offsets: _containers.RepeatedCompositeFieldContainer[_offset_pb2.OffsetChange]
    transaction: TransactionHandle
    batch_count: int
    max_restore_version: int
    def __init__(self, changes: _Optional[_Iterable[_Union[TableChange, _Mapping]]] = ..., expected_version: _Optional[int] = ..., tables_unchanged: _Optional[_Union[TablesUnchanged, _Mapping]] = ..., message: _Optional[str] = ..., offsets: _Optional[_Iterable[_Union[_offset_pb2.OffsetChange, _Mapping]]] = ..., transaction: _Optional[_Union[TransactionHandle, _Mapping]] = ..., batch_count: _Optional[int] = ..., max_restore_version: _Optional[int] = ...) -> None: ...

class TransactionHandle(_message.Message):
    __slots__ = ("id", "owner", "sequence")
    ID_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    id: str
    owner: str
    sequence: int
    def __init__(self, id: _Optional[str] = ..., owner: _Optional[str] = ..., sequence: _Optional[int] = ...) -> None: ...

class TablesUnchanged(_message.Message):
    __slots__ = ("since_version", "tables")
    SINCE_VERSION_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    since_version: int
    tables: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, since_version: _Optional[int] = ..., tables: _Optional[_Iterable[str]] = ...) -> None: ...

class TableChange(_message.Message):
    __slots__ = ("table", "added_blocks", "removed_block_ids", "metadata", "expected_metadata", "truncate", "drop", "metadata_required", "insertion", "no_insertion", "staged_block_count", "staged_digest", "staged_metadata_digest", "format_check", "marks", "removed_vector_versions", "rows_unchanged", "deleted_rows", "moves", "copy_row_counts", "min_merged_block_id")
    TABLE_FIELD_NUMBER: _ClassVar[int]
    ADDED_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_BLOCK_IDS_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_METADATA_FIELD_NUMBER: _ClassVar[int]
    TRUNCATE_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    METADATA_REQUIRED_FIELD_NUMBER: _ClassVar[int]
    INSERTION_FIELD_NUMBER: _ClassVar[int]
    NO_INSERTION_FIELD_NUMBER: _ClassVar[int]
    STAGED_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    STAGED_DIGEST_FIELD_NUMBER: _ClassVar[int]
    STAGED_METADATA_DIGEST_FIELD_NUMBER: _ClassVar[int]
    FORMAT_CHECK_FIELD_NUMBER: _ClassVar[int]
    MARKS_FIELD_NUMBER: _ClassVar[int]
    REMOVED_VECTOR_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    ROWS_UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    DELETED_ROWS_FIELD_NUMBER: _ClassVar[int]
    MOVES_FIELD_NUMBER: _ClassVar[int]
    COPY_ROW_COUNTS_FIELD_NUMBER: _ClassVar[int]
    MIN_MERGED_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    table: str
    added_blocks: _containers.RepeatedCompositeFieldContainer[NewBlock]
    removed_block_ids: _containers.RepeatedScalarFieldContainer[int]
    metadata: bytes
    expected_metadata: bytes
    truncate: bool
    drop: bool
    metadata_required: bool
    insertion: _insertion_pb2.Insertion
    no_insertion: _insertion_pb2.NoInsertion
    staged_block_count: int
    staged_digest: bytes
    staged_metadata_digest: int
    format_check: FormatCheck
    marks: _containers.RepeatedCompositeFieldContainer[RowMarks]
    removed_vector_versions: _containers.RepeatedScalarFieldContainer[int]
    rows_unchanged: bool
    deleted_rows: _containers.RepeatedCompositeFieldContainer[RowMarks]
    moves: _containers.RepeatedCompositeFieldContainer[RowMove]
    copy_row_counts: _containers.RepeatedScalarFieldContainer[int]
    min_merged_block_id: int
    def __init__(self, table: _Optional[str] = ..., added_blocks: _Optional[_Iterable[_Union[NewBlock, _Mapping]]] = ..., removed_block_ids: _Optional[_Iterable[int]] = ..., metadata: _Optional[bytes] = ..., expected_metadata: _Optional[bytes] = ..., truncate: bool = ..., drop: bool = ..., metadata_required: bool = ..., insertion: _Optional[_Union[_insertion_pb2.Insertion, _Mapping]] = ..., no_insertion: _Optional[_Union[_insertion_pb2.NoInsertion, _Mapping]] = ..., staged_block_count: _Optional[int] = ..., staged_digest: _Optional[bytes] = ..., staged_metadata_digest: _Optional[int] = ..., format_check: _Optional[_Union[FormatCheck, _Mapping]] = ..., marks: _Optional[_Iterable[_Union[RowMarks, _Mapping]]] = ..., removed_vector_versions: _Optional[_Iterable[int]] = ..., rows_unchanged: bool = ..., deleted_rows: _Optional[_Iterable[_Union[RowMarks, _Mapping]]] = ..., moves: _Optional[_Iterable[_Union[RowMove, _Mapping]]] = ..., copy_row_counts: _Optional[_Iterable[int]] = ..., min_merged_block_id: _Optional[int] = ...) -> None: ...

class RowMarks(_message.Message):
    __slots__ = ("block_id", "added_block_index", "rows")
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    ADDED_BLOCK_INDEX_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    block_id: int
    added_block_index: int
    rows: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, block_id: _Optional[int] = ..., added_block_index: _Optional[int] = ..., rows: _Optional[_Iterable[int]] = ...) -> None: ...

class RowMove(_message.Message):
    __slots__ = ("block_id", "marked_rows", "omitted_rows", "first_position", "positions")
    BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    MARKED_ROWS_FIELD_NUMBER: _ClassVar[int]
    OMITTED_ROWS_FIELD_NUMBER: _ClassVar[int]
    FIRST_POSITION_FIELD_NUMBER: _ClassVar[int]
    POSITIONS_FIELD_NUMBER: _ClassVar[int]
    block_id: int
    marked_rows: _containers.RepeatedScalarFieldContainer[int]
    omitted_rows: _containers.RepeatedScalarFieldContainer[int]
    first_position: int
    positions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, block_id: _Optional[int] = ..., marked_rows: _Optional[_Iterable[int]] = ..., omitted_rows: _Optional[_Iterable[int]] = ..., first_position: _Optional[int] = ..., positions: _Optional[_Iterable[int]] = ...) -> None: ...

class FormatCheck(_message.Message):
    __slots__ = ("column_hashes", "requires_new_table")
    COLUMN_HASHES_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_NEW_TABLE_FIELD_NUMBER: _ClassVar[int]
    column_hashes: _containers.RepeatedScalarFieldContainer[int]
    requires_new_table: bool
    def __init__(self, column_hashes: _Optional[_Iterable[int]] = ..., requires_new_table: bool = ...) -> None: ...

class NewBlock(_message.Message):
    __slots__ = ("data", "content_hash", "uncompressed_size", "metadata", "uncompressed_data", "verified", "head", "data_checksum")
    DATA_FIELD_NUMBER: _ClassVar[int]
    CONTENT_HASH_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_SIZE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    UNCOMPRESSED_DATA_FIELD_NUMBER: _ClassVar[int]
    VERIFIED_FIELD_NUMBER: _ClassVar[int]
    HEAD_FIELD_NUMBER: _ClassVar[int]
    DATA_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    data: bytes
    content_hash: bytes
    uncompressed_size: int
    metadata: bytes
    uncompressed_data: bytes
    verified: bool
    head: StoredRange
    data_checksum: int
    def __init__(self, data: _Optional[bytes] = ..., content_hash: _Optional[bytes] = ..., uncompressed_size: _Optional[int] = ..., metadata: _Optional[bytes] = ..., uncompressed_data: _Optional[bytes] = ..., verified: bool = ..., head: _Optional[_Union[StoredRange, _Mapping]] = ..., data_checksum: _Optional[int] = ...) -> None: ...

class StoredRange(_message.Message):
    __slots__ = ("offset", "size", "checksum")
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    offset: int
    size: int
    checksum: int
    def __init__(self, offset: _Optional[int] = ..., size: _Optional[int] = ..., checksum: _Optional[int] = ...) -> None: ...

class CommitReceipt(_message.Message):
    __slots__ = ("version", "commit_time_ms", "request_id", "first_block_id", "added_block_count", "tag_id", "job")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    ADDED_BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    TAG_ID_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    version: int
    commit_time_ms: int
    request_id: str
    first_block_id: int
    added_block_count: int
    tag_id: int
    job: JobSummary
    def __init__(self, version: _Optional[int] = ..., commit_time_ms: _Optional[int] = ..., request_id: _Optional[str] = ..., first_block_id: _Optional[int] = ..., added_block_count: _Optional[int] = ..., tag_id: _Optional[int] = ..., job: _Optional[_Union[JobSummary, _Mapping]] = ...) -> None: ...

class JobSummary(_message.Message):
    __slots__ = ("arguments_digest", "result", "inputs_digest")
    ARGUMENTS_DIGEST_FIELD_NUMBER: _ClassVar[int]
    RESULT_FIELD_NUMBER: _ClassVar[int]
    INPUTS_DIGEST_FIELD_NUMBER: _ClassVar[int]
    arguments_digest: bytes
    result: _containers.RepeatedScalarFieldContainer[int]
    inputs_digest: bytes
    def __init__(self, arguments_digest: _Optional[bytes] = ..., result: _Optional[_Iterable[int]] = ..., inputs_digest: _Optional[bytes] = ...) -> None: ...

class GetLogPosition(_message.Message):
    __slots__ = ("for_upload", "confirmed", "credit")
    FOR_UPLOAD_FIELD_NUMBER: _ClassVar[int]
    CONFIRMED_FIELD_NUMBER: _ClassVar[int]
    CREDIT_FIELD_NUMBER: _ClassVar[int]
    for_upload: bool
    confirmed: bool
    credit: CreditRequest
    def __init__(self, for_upload: bool = ..., confirmed: bool = ..., credit: _Optional[_Union[CreditRequest, _Mapping]] = ...) -> None: ...

class CreditRequest(_message.Message):
    __slots__ = ("request_id", "byte_count", "is_upload", "is_batch")
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    BYTE_COUNT_FIELD_NUMBER: _ClassVar[int]
    IS_UPLOAD_FIELD_NUMBER: _ClassVar[int]
    IS_BATCH_FIELD_NUMBER: _ClassVar[int]
    request_id: str
    byte_count: int
    is_upload: bool
    is_batch: bool
    def __init__(self, request_id: _Optional[str] = ..., byte_count: _Optional[int] = ..., is_upload: bool = ..., is_batch: bool = ...) -> None: ...

class LogStatus(_message.Message):
    __slots__ = ("log_position", "upload_generation", "shard_time_us")
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SHARD_TIME_US_FIELD_NUMBER: _ClassVar[int]
    log_position: int
    upload_generation: int
    shard_time_us: int
    def __init__(self, log_position: _Optional[int] = ..., upload_generation: _Optional[int] = ..., shard_time_us: _Optional[int] = ...) -> None: ...
