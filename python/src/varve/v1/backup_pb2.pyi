from varve.v1 import commit_pb2 as _commit_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RestorePage(_message.Message):
    __slots__ = ("backup_id", "index", "is_last", "entries", "entries_checksum", "changes", "is_own_backup", "backup_time_ms")
    BACKUP_ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    IS_LAST_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    IS_OWN_BACKUP_FIELD_NUMBER: _ClassVar[int]
    BACKUP_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    backup_id: int
    index: int
    is_last: bool
    entries: bytes
    entries_checksum: int
    changes: _containers.RepeatedCompositeFieldContainer[_commit_pb2.TableChange]
    is_own_backup: bool
    backup_time_ms: int
    def __init__(self, backup_id: _Optional[int] = ..., index: _Optional[int] = ..., is_last: bool = ..., entries: _Optional[bytes] = ..., entries_checksum: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[_commit_pb2.TableChange, _Mapping]]] = ..., is_own_backup: bool = ..., backup_time_ms: _Optional[int] = ...) -> None: ...
