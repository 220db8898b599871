from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CreateTag(_message.Message):
    __slots__ = ("name", "version")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ...) -> None: ...

class DeleteTag(_message.Message):
    __slots__ = ("name", "tag_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TAG_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    tag_id: int
    def __init__(self, name: _Optional[str] = ..., tag_id: _Optional[int] = ...) -> None: ...

class ListTags(_message.Message):
    __slots__ = ("after_name", "limit")
    AFTER_NAME_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    after_name: str
    limit: int
    def __init__(self, after_name: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class TagPage(_message.Message):
    __slots__ = ("tags", "has_more")
    TAGS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    tags: _containers.RepeatedCompositeFieldContainer[TagDescriptor]
    has_more: bool
    def __init__(self, tags: _Optional[_Iterable[_Union[TagDescriptor, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class TagDescriptor(_message.Message):
    __slots__ = ("name", "version", "create_time_ms", "tag_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    TAG_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    create_time_ms: int
    tag_id: int
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., create_time_ms: _Optional[int] = ..., tag_id: _Optional[int] = ...) -> None: ...

class SetHold(_message.Message):
    __slots__ = ("name", "version", "max_age_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    max_age_ms: int
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., max_age_ms: _Optional[int] = ...) -> None: ...

class DeleteHold(_message.Message):
    __slots__ = ("name",)
    NAME_FIELD_NUMBER: _ClassVar[int]
    name: str
    def __init__(self, name: _Optional[str] = ...) -> None: ...

class ListHolds(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class HoldPage(_message.Message):
    __slots__ = ("holds",)
    HOLDS_FIELD_NUMBER: _ClassVar[int]
    holds: _containers.RepeatedCompositeFieldContainer[HoldDescriptor]
    def __init__(self, holds: _Optional[_Iterable[_Union[HoldDescriptor, _Mapping]]] = ...) -> None: ...

class HoldDescriptor(_message.Message):
    __slots__ = ("name", "version", "remaining_ms")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    name: str
    version: int
    remaining_ms: int
    def __init__(self, name: _Optional[str] = ..., version: _Optional[int] = ..., remaining_ms: _Optional[int] = ...) -> None: ...

class Restore(_message.Message):
    __slots__ = ("version", "expected_version", "message", "tables")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_VERSION_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    version: int
    expected_version: int
    message: str
    tables: TableRestore
    def __init__(self, version: _Optional[int] = ..., expected_version: _Optional[int] = ..., message: _Optional[str] = ..., tables: _Optional[_Union[TableRestore, _Mapping]] = ...) -> None: ...

class TableRestore(_message.Message):
    __slots__ = ("version", "names", "restored_offsets", "kept_offsets")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    NAMES_FIELD_NUMBER: _ClassVar[int]
    RESTORED_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    KEPT_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    version: int
    names: _containers.RepeatedScalarFieldContainer[str]
    restored_offsets: _containers.RepeatedScalarFieldContainer[str]
    kept_offsets: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, version: _Optional[int] = ..., names: _Optional[_Iterable[str]] = ..., restored_offsets: _Optional[_Iterable[str]] = ..., kept_offsets: _Optional[_Iterable[str]] = ...) -> None: ...

class Watch(_message.Message):
    __slots__ = ("after_version", "wait_ms")
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    WAIT_MS_FIELD_NUMBER: _ClassVar[int]
    after_version: int
    wait_ms: int
    def __init__(self, after_version: _Optional[int] = ..., wait_ms: _Optional[int] = ...) -> None: ...

class ExpireVersions(_message.Message):
    __slots__ = ("before_version", "kept_version_count", "min_age_ms", "max_horizon", "observed_version", "observed_import_id")
    BEFORE_VERSION_FIELD_NUMBER: _ClassVar[int]
    KEPT_VERSION_COUNT_FIELD_NUMBER: _ClassVar[int]
    MIN_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_HORIZON_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_IMPORT_ID_FIELD_NUMBER: _ClassVar[int]
    before_version: int
    kept_version_count: int
    min_age_ms: int
    max_horizon: int
    observed_version: int
    observed_import_id: int
    def __init__(self, before_version: _Optional[int] = ..., kept_version_count: _Optional[int] = ..., min_age_ms: _Optional[int] = ..., max_horizon: _Optional[int] = ..., observed_version: _Optional[int] = ..., observed_import_id: _Optional[int] = ...) -> None: ...

class EstimateRelease(_message.Message):
    __slots__ = ("before_version", "drop", "continuation", "expiry")
    BEFORE_VERSION_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    EXPIRY_FIELD_NUMBER: _ClassVar[int]
    before_version: int
    drop: bool
    continuation: bytes
    expiry: ExpireVersions
    def __init__(self, before_version: _Optional[int] = ..., drop: bool = ..., continuation: _Optional[bytes] = ..., expiry: _Optional[_Union[ExpireVersions, _Mapping]] = ...) -> None: ...

class ReleaseEstimatePage(_message.Message):
    __slots__ = ("horizon", "version_count", "tagged_version_count", "block_count", "stored_bytes", "continuation", "observed_version", "import_id")
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    VERSION_COUNT_FIELD_NUMBER: _ClassVar[int]
    TAGGED_VERSION_COUNT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    CONTINUATION_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    IMPORT_ID_FIELD_NUMBER: _ClassVar[int]
    horizon: int
    version_count: int
    tagged_version_count: int
    block_count: int
    stored_bytes: int
    continuation: bytes
    observed_version: int
    import_id: int
    def __init__(self, horizon: _Optional[int] = ..., version_count: _Optional[int] = ..., tagged_version_count: _Optional[int] = ..., block_count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., continuation: _Optional[bytes] = ..., observed_version: _Optional[int] = ..., import_id: _Optional[int] = ...) -> None: ...

class GetErasure(_message.Message):
    __slots__ = ("with_retained", "expedited_position", "scope")
    class Scope(_message.Message):
        __slots__ = ("log_position", "horizon")
        LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
        HORIZON_FIELD_NUMBER: _ClassVar[int]
        log_position: int
        horizon: int
        def __init__(self, log_position: _Optional[int] = ..., horizon: _Optional[int] = ...) -> None: ...
    WITH_RETAINED_FIELD_NUMBER: _ClassVar[int]
    EXPEDITED_POSITION_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    with_retained: bool
    expedited_position: int
    scope: GetErasure.Scope
    def __init__(self, with_retained: bool = ..., expedited_position: _Optional[int] = ..., scope: _Optional[_Union[GetErasure.Scope, _Mapping]] = ...) -> None: ...

class ErasureStatus(_message.Message):
    __slots__ = ("log_position", "pending_position", "retained", "is_dropped", "blocking_tables", "blocking_branches", "horizon")
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    PENDING_POSITION_FIELD_NUMBER: _ClassVar[int]
    RETAINED_FIELD_NUMBER: _ClassVar[int]
    IS_DROPPED_FIELD_NUMBER: _ClassVar[int]
    BLOCKING_TABLES_FIELD_NUMBER: _ClassVar[int]
    BLOCKING_BRANCHES_FIELD_NUMBER: _ClassVar[int]
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    log_position: int
    pending_position: int
    retained: RetainedVersionsDescriptor
    is_dropped: bool
    blocking_tables: _containers.RepeatedScalarFieldContainer[str]
    blocking_branches: _containers.RepeatedScalarFieldContainer[str]
    horizon: int
    def __init__(self, log_position: _Optional[int] = ..., pending_position: _Optional[int] = ..., retained: _Optional[_Union[RetainedVersionsDescriptor, _Mapping]] = ..., is_dropped: bool = ..., blocking_tables: _Optional[_Iterable[str]] = ..., blocking_branches: _Optional[_Iterable[str]] = ..., horizon: _Optional[int] = ...) -> None: ...

class RetainedVersionsDescriptor(_message.Message):
    __slots__ = ("horizon", "latest_version", "tags")
    HORIZON_FIELD_NUMBER: _ClassVar[int]
    LATEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    TAGS_FIELD_NUMBER: _ClassVar[int]
    horizon: int
    latest_version: int
    tags: _containers.RepeatedCompositeFieldContainer[TagDescriptor]
    def __init__(self, horizon: _Optional[int] = ..., latest_version: _Optional[int] = ..., tags: _Optional[_Iterable[_Union[TagDescriptor, _Mapping]]] = ...) -> None: ...

class PauseMarks(_message.Message):
    __slots__ = ("resume",)
    RESUME_FIELD_NUMBER: _ClassVar[int]
    resume: bool
    def __init__(self, resume: bool = ...) -> None: ...
