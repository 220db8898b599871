from varve.v1 import commit_pb2 as _commit_pb2
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class OutcomeClass(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    UNCERTAIN: _ClassVar[OutcomeClass]
    REFUSED: _ClassVar[OutcomeClass]
    INVALID: _ClassVar[OutcomeClass]
    NOT_ADMITTED: _ClassVar[OutcomeClass]
    IDENTITY_REUSED: _ClassVar[OutcomeClass]

class FailureCode(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    INTERNAL: _ClassVar[FailureCode]
    LEADERSHIP_LOST: _ClassVar[FailureCode]
    CONNECTION_LOST: _ClassVar[FailureCode]
    TIMEOUT: _ClassVar[FailureCode]
    LEDGER_EXPIRED: _ClassVar[FailureCode]
    SUPERSEDED: _ClassVar[FailureCode]
    HISTORY_LOST: _ClassVar[FailureCode]
    REQUEST_ID_IN_USE: _ClassVar[FailureCode]
    VERSION_CONFLICT: _ClassVar[FailureCode]
    METADATA_CONFLICT: _ClassVar[FailureCode]
    DATABASE_NOT_FOUND: _ClassVar[FailureCode]
    DATABASE_EXISTS: _ClassVar[FailureCode]
    TABLE_NOT_FOUND: _ClassVar[FailureCode]
    BLOCK_NOT_FOUND: _ClassVar[FailureCode]
    VERSION_NOT_FOUND: _ClassVar[FailureCode]
    REQUEST_CANCELLED: _ClassVar[FailureCode]
    VERSION_EXPIRED: _ClassVar[FailureCode]
    TAG_NOT_FOUND: _ClassVar[FailureCode]
    TAG_EXISTS: _ClassVar[FailureCode]
    TOO_MANY_TAGS: _ClassVar[FailureCode]
    DATABASE_IN_USE: _ClassVar[FailureCode]
    INVALID_BACKUP: _ClassVar[FailureCode]
    UPDATE_REFUSED: _ClassVar[FailureCode]
    CLOCK_SKEW: _ClassVar[FailureCode]
    OFFSET_CONFLICT: _ClassVar[FailureCode]
    BYTE_QUOTA_EXCEEDED: _ClassVar[FailureCode]
    RATE_QUOTA_EXCEEDED: _ClassVar[FailureCode]
    DATABASE_READ_ONLY: _ClassVar[FailureCode]
    SCHEMA_CHANGED: _ClassVar[FailureCode]
    BLOCK_HAS_MARKED_ROWS: _ClassVar[FailureCode]
    ROW_NOT_FOUND: _ClassVar[FailureCode]
    TOO_MANY_HOLDS: _ClassVar[FailureCode]
    TOO_MANY_BRANCHES: _ClassVar[FailureCode]
    BRANCH_NOT_PUBLISHABLE: _ClassVar[FailureCode]
    TRANSACTION_NOT_FOUND: _ClassVar[FailureCode]
    TRANSACTION_CLOSED: _ClassVar[FailureCode]
    TRANSACTION_FENCED: _ClassVar[FailureCode]
    JOURNAL_MISMATCH: _ClassVar[FailureCode]
    TRANSACTION_TOO_LARGE: _ClassVar[FailureCode]
    INVALID_ARGUMENT: _ClassVar[FailureCode]
    NOT_LEADER: _ClassVar[FailureCode]
    OVERLOADED: _ClassVar[FailureCode]
    UNREACHABLE: _ClassVar[FailureCode]
    STORE_UNAVAILABLE: _ClassVar[FailureCode]
    CORRUPT_DATA: _ClassVar[FailureCode]
    UNAUTHENTICATED: _ClassVar[FailureCode]
    PERMISSION_DENIED: _ClassVar[FailureCode]
    UPLOAD_REQUIRED: _ClassVar[FailureCode]
    ABORTED: _ClassVar[FailureCode]
    UNFINISHED_RESTORE: _ClassVar[FailureCode]
    BAD_HTTP_REQUEST: _ClassVar[FailureCode]
    WRONG_CLUSTER: _ClassVar[FailureCode]
    UNSUPPORTED_PROTOCOL: _ClassVar[FailureCode]
    TOO_LARGE: _ClassVar[FailureCode]
    CLUSTER_ID_REQUIRED: _ClassVar[FailureCode]
    ALREADY_COMMITTED: _ClassVar[FailureCode]
    REQUEST_ID_REUSED: _ClassVar[FailureCode]
UNCERTAIN: OutcomeClass
REFUSED: OutcomeClass
INVALID: OutcomeClass
NOT_ADMITTED: OutcomeClass
IDENTITY_REUSED: OutcomeClass
INTERNAL: FailureCode
LEADERSHIP_LOST: FailureCode
CONNECTION_LOST: FailureCode
TIMEOUT: FailureCode
LEDGER_EXPIRED: FailureCode
SUPERSEDED: FailureCode
HISTORY_LOST: FailureCode
REQUEST_ID_IN_USE: FailureCode
VERSION_CONFLICT: FailureCode
METADATA_CONFLICT: FailureCode
DATABASE_NOT_FOUND: FailureCode
DATABASE_EXISTS: FailureCode
TABLE_NOT_FOUND: FailureCode
BLOCK_NOT_FOUND: FailureCode
VERSION_NOT_FOUND: FailureCode
REQUEST_CANCELLED: FailureCode
VERSION_EXPIRED: FailureCode
TAG_NOT_FOUND: FailureCode
TAG_EXISTS: FailureCode
TOO_MANY_TAGS: FailureCode
DATABASE_IN_USE: FailureCode
INVALID_BACKUP: FailureCode
UPDATE_REFUSED: FailureCode
CLOCK_SKEW: FailureCode
OFFSET_CONFLICT: FailureCode
BYTE_QUOTA_EXCEEDED: FailureCode
RATE_QUOTA_EXCEEDED: FailureCode
DATABASE_READ_ONLY: FailureCode
SCHEMA_CHANGED: FailureCode
BLOCK_HAS_MARKED_ROWS: FailureCode
ROW_NOT_FOUND: FailureCode
TOO_MANY_HOLDS: FailureCode
TOO_MANY_BRANCHES: FailureCode
BRANCH_NOT_PUBLISHABLE: FailureCode
TRANSACTION_NOT_FOUND: FailureCode
TRANSACTION_CLOSED: FailureCode
TRANSACTION_FENCED: FailureCode
JOURNAL_MISMATCH: FailureCode
TRANSACTION_TOO_LARGE: FailureCode
INVALID_ARGUMENT: FailureCode
NOT_LEADER: FailureCode
OVERLOADED: FailureCode
UNREACHABLE: FailureCode
STORE_UNAVAILABLE: FailureCode
CORRUPT_DATA: FailureCode
UNAUTHENTICATED: FailureCode
PERMISSION_DENIED: FailureCode
UPLOAD_REQUIRED: FailureCode
ABORTED: FailureCode
UNFINISHED_RESTORE: FailureCode
BAD_HTTP_REQUEST: FailureCode
WRONG_CLUSTER: FailureCode
UNSUPPORTED_PROTOCOL: FailureCode
TOO_LARGE: FailureCode
CLUSTER_ID_REQUIRED: FailureCode
ALREADY_COMMITTED: FailureCode
REQUEST_ID_REUSED: FailureCode

class Failure(_message.Message):
    __slots__ = ("outcome_class", "code", "message", "retry_delay_ms", "current_version", "log_position", "existing_commit", "unfinished_restore_id")
    OUTCOME_CLASS_FIELD_NUMBER: _ClassVar[int]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    RETRY_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    CURRENT_VERSION_FIELD_NUMBER: _ClassVar[int]
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    EXISTING_COMMIT_FIELD_NUMBER: _ClassVar[int]
    UNFINISHED_RESTORE_ID_FIELD_NUMBER: _ClassVar[int]
    outcome_class: OutcomeClass
    code: FailureCode
    message: str
    retry_delay_ms: int
    current_version: int
    log_position: int
    existing_commit: _commit_pb2.CommitReceipt
    unfinished_restore_id: int
    def __init__(self, outcome_class: _Optional[_Union[OutcomeClass, str]] = ..., code: _Optional[_Union[FailureCode, str]] = ..., message: _Optional[str] = ..., retry_delay_ms: _Optional[int] = ..., current_version: _Optional[int] = ..., log_position: _Optional[int] = ..., existing_commit: _Optional[_Union[_commit_pb2.CommitReceipt, _Mapping]] = ..., unfinished_restore_id: _Optional[int] = ...) -> None: ...
