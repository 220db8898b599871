from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PolicySettings(_message.Message):
    __slots__ = ("retention_ms", "auto_compaction", "max_bytes", "max_commit_rate", "read_only")
    RETENTION_MS_FIELD_NUMBER: _ClassVar[int]
    AUTO_COMPACTION_FIELD_NUMBER: _ClassVar[int]
    MAX_BYTES_FIELD_NUMBER: _ClassVar[int]
    MAX_COMMIT_RATE_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    retention_ms: int
    auto_compaction: bool
    max_bytes: int
    max_commit_rate: int
    read_only: bool
    def __init__(self, retention_ms: _Optional[int] = ..., auto_compaction: bool = ..., max_bytes: _Optional[int] = ..., max_commit_rate: _Optional[int] = ..., read_only: bool = ...) -> None: ...

class SetPolicy(_message.Message):
    __slots__ = ("database_prefix", "settings", "remove", "force")
    DATABASE_PREFIX_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    REMOVE_FIELD_NUMBER: _ClassVar[int]
    FORCE_FIELD_NUMBER: _ClassVar[int]
    database_prefix: str
    settings: PolicySettings
    remove: bool
    force: bool
    def __init__(self, database_prefix: _Optional[str] = ..., settings: _Optional[_Union[PolicySettings, _Mapping]] = ..., remove: bool = ..., force: bool = ...) -> None: ...

class ListPolicies(_message.Message):
    __slots__ = ("after", "limit")
    AFTER_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    after: PolicyDescriptor
    limit: int
    def __init__(self, after: _Optional[_Union[PolicyDescriptor, _Mapping]] = ..., limit: _Optional[int] = ...) -> None: ...

class PolicyPage(_message.Message):
    __slots__ = ("policies", "has_more")
    POLICIES_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    policies: _containers.RepeatedCompositeFieldContainer[PolicyDescriptor]
    has_more: bool
    def __init__(self, policies: _Optional[_Iterable[_Union[PolicyDescriptor, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class PolicyDescriptor(_message.Message):
    __slots__ = ("name", "is_prefix", "settings")
    NAME_FIELD_NUMBER: _ClassVar[int]
    IS_PREFIX_FIELD_NUMBER: _ClassVar[int]
    SETTINGS_FIELD_NUMBER: _ClassVar[int]
    name: str
    is_prefix: bool
    settings: PolicySettings
    def __init__(self, name: _Optional[str] = ..., is_prefix: bool = ..., settings: _Optional[_Union[PolicySettings, _Mapping]] = ...) -> None: ...

class GetUsage(_message.Message):
    __slots__ = ("activity_start_time_ms",)
    ACTIVITY_START_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    activity_start_time_ms: int
    def __init__(self, activity_start_time_ms: _Optional[int] = ...) -> None: ...

class Activity(_message.Message):
    __slots__ = ("commit_count", "written_bytes", "read_count", "read_bytes", "cpu_time_us")
    COMMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_BYTES_FIELD_NUMBER: _ClassVar[int]
    READ_COUNT_FIELD_NUMBER: _ClassVar[int]
    READ_BYTES_FIELD_NUMBER: _ClassVar[int]
    CPU_TIME_US_FIELD_NUMBER: _ClassVar[int]
    commit_count: int
    written_bytes: int
    read_count: int
    read_bytes: int
    cpu_time_us: int
    def __init__(self, commit_count: _Optional[int] = ..., written_bytes: _Optional[int] = ..., read_count: _Optional[int] = ..., read_bytes: _Optional[int] = ..., cpu_time_us: _Optional[int] = ...) -> None: ...

class UsageDescriptor(_message.Message):
    __slots__ = ("stored_bytes", "commit_count", "read_count", "policy", "next_block_id", "mark_horizon", "first_unshared_block_id", "activity")
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_COUNT_FIELD_NUMBER: _ClassVar[int]
    READ_COUNT_FIELD_NUMBER: _ClassVar[int]
    POLICY_FIELD_NUMBER: _ClassVar[int]
    NEXT_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    MARK_HORIZON_FIELD_NUMBER: _ClassVar[int]
    FIRST_UNSHARED_BLOCK_ID_FIELD_NUMBER: _ClassVar[int]
    ACTIVITY_FIELD_NUMBER: _ClassVar[int]
    stored_bytes: int
    commit_count: int
    read_count: int
    policy: PolicySettings
    next_block_id: int
    mark_horizon: int
    first_unshared_block_id: int
    activity: Activity
    def __init__(self, stored_bytes: _Optional[int] = ..., commit_count: _Optional[int] = ..., read_count: _Optional[int] = ..., policy: _Optional[_Union[PolicySettings, _Mapping]] = ..., next_block_id: _Optional[int] = ..., mark_horizon: _Optional[int] = ..., first_unshared_block_id: _Optional[int] = ..., activity: _Optional[_Union[Activity, _Mapping]] = ...) -> None: ...
