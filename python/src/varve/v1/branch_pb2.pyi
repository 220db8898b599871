from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CreateBranch(_message.Message):
    __slots__ = ("fork_version", "max_age_ms")
    FORK_VERSION_FIELD_NUMBER: _ClassVar[int]
    MAX_AGE_MS_FIELD_NUMBER: _ClassVar[int]
    fork_version: int
    max_age_ms: int
    def __init__(self, fork_version: _Optional[int] = ..., max_age_ms: _Optional[int] = ...) -> None: ...

class ListBranches(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class BranchPage(_message.Message):
    __slots__ = ("branches",)
    BRANCHES_FIELD_NUMBER: _ClassVar[int]
    branches: _containers.RepeatedCompositeFieldContainer[BranchDescriptor]
    def __init__(self, branches: _Optional[_Iterable[_Union[BranchDescriptor, _Mapping]]] = ...) -> None: ...

class BranchDescriptor(_message.Message):
    __slots__ = ("name", "fork_version", "first_version", "latest_version", "create_time_ms", "remaining_ms", "stored_bytes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FORK_VERSION_FIELD_NUMBER: _ClassVar[int]
    FIRST_VERSION_FIELD_NUMBER: _ClassVar[int]
    LATEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    CREATE_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    name: str
    fork_version: int
    first_version: int
    latest_version: int
    create_time_ms: int
    remaining_ms: int
    stored_bytes: int
    def __init__(self, name: _Optional[str] = ..., fork_version: _Optional[int] = ..., first_version: _Optional[int] = ..., latest_version: _Optional[int] = ..., create_time_ms: _Optional[int] = ..., remaining_ms: _Optional[int] = ..., stored_bytes: _Optional[int] = ...) -> None: ...

class PublishBranch(_message.Message):
    __slots__ = ("branch", "tables", "branch_version", "message", "observed_version")
    BRANCH_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    BRANCH_VERSION_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    OBSERVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    branch: str
    tables: _containers.RepeatedScalarFieldContainer[str]
    branch_version: int
    message: str
    observed_version: int
    def __init__(self, branch: _Optional[str] = ..., tables: _Optional[_Iterable[str]] = ..., branch_version: _Optional[int] = ..., message: _Optional[str] = ..., observed_version: _Optional[int] = ...) -> None: ...
