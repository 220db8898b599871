from varve.v1 import commit_pb2 as _commit_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RestorePage(_message.Message):
    __slots__ = ("backup_id", "index", "is_last", "entries", "entries_checksum", "changes", "is_own_backup", "backup_time_ms", "source_database", "update")
    BACKUP_ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    IS_OWN_BACKUP_FIELD_NUMBER: _ClassVar[int]
    BACKUP_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_DATABASE_FIELD_NUMBER: _ClassVar[int]
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    backup_id: int
    index: int
    is_last: bool
    entries: bytes
    entries_checksum: int
    changes: _containers.RepeatedCompositeFieldContainer[_commit_pb2.TableChange]
    is_own_backup: bool
    backup_time_ms: int
    source_database: str
    update: UpdateStep
    def __init__(self, backup_id: _Optional[int] = ..., index: _Optional[int] = ..., is_last: bool = ..., entries: _Optional[bytes] = ..., entries_checksum: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[_commit_pb2.TableChange, _Mapping]]] = ..., is_own_backup: bool = ..., backup_time_ms: _Optional[int] = ..., source_database: _Optional[str] = ..., update: _Optional[_Union[UpdateStep, _Mapping]] = ...) -> None: ...

class UpdateStep(_message.Message):
    __slots__ = ("kind", "update_id", "base_version", "base_commit_time_ms", "required_versions")
    class Kind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        KIND_UNSPECIFIED: _ClassVar[UpdateStep.Kind]
        COPY: _ClassVar[UpdateStep.Kind]
        BEGIN: _ClassVar[UpdateStep.Kind]
        ADD: _ClassVar[UpdateStep.Kind]
        FINISH: _ClassVar[UpdateStep.Kind]
    KIND_UNSPECIFIED: UpdateStep.Kind
    COPY: UpdateStep.Kind
    BEGIN: UpdateStep.Kind
    ADD: UpdateStep.Kind
    FINISH: UpdateStep.Kind
    KIND_FIELD_NUMBER: _ClassVar[int]
    UPDATE_ID_FIELD_NUMBER: _ClassVar[int]
    BASE_VERSION_FIELD_NUMBER: _ClassVar[int]
    BASE_COMMIT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    REQUIRED_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    kind: UpdateStep.Kind
    update_id: int
    base_version: int
    base_commit_time_ms: int
    required_versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, kind: _Optional[_Union[UpdateStep.Kind, str]] = ..., update_id: _Optional[int] = ..., base_version: _Optional[int] = ..., base_commit_time_ms: _Optional[int] = ..., required_versions: _Optional[_Iterable[int]] = ...) -> None: ...

class PlanRestore(_message.Message):
    __slots__ = ("first_page",)
    FIRST_PAGE_FIELD_NUMBER: _ClassVar[int]
    first_page: RestorePage
    def __init__(self, first_page: _Optional[_Union[RestorePage, _Mapping]] = ...) -> None: ...

class RestorePlan(_message.Message):
    __slots__ = ("action", "version", "has_own_commits")
    class Action(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ACTION_UNSPECIFIED: _ClassVar[RestorePlan.Action]
        COPY: _ClassVar[RestorePlan.Action]
        UPDATE: _ClassVar[RestorePlan.Action]
        REPLACE: _ClassVar[RestorePlan.Action]
    ACTION_UNSPECIFIED: RestorePlan.Action
    COPY: RestorePlan.Action
    UPDATE: RestorePlan.Action
    REPLACE: RestorePlan.Action
    ACTION_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    HAS_OWN_COMMITS_FIELD_NUMBER: _ClassVar[int]
    action: RestorePlan.Action
    version: int
    has_own_commits: bool
    def __init__(self, action: _Optional[_Union[RestorePlan.Action, str]] = ..., version: _Optional[int] = ..., has_own_commits: bool = ...) -> None: ...
