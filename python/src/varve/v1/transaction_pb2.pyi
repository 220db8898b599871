from varve.v1 import commit_pb2 as _commit_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BeginTransaction(_message.Message):
    __slots__ = ("lease_ms", "commit_key", "commit_request_id")
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    COMMIT_KEY_FIELD_NUMBER: _ClassVar[int]
    COMMIT_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    lease_ms: int
    commit_key: str
    commit_request_id: str
    def __init__(self, lease_ms: _Optional[int] = ..., commit_key: _Optional[str] = ..., commit_request_id: _Optional[str] = ...) -> None: ...

class StageBatch(_message.Message):
    __slots__ = ("transaction", "batch")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    BATCH_FIELD_NUMBER: _ClassVar[int]
    transaction: _commit_pb2.TransactionHandle
    batch: Batch
    def __init__(self, transaction: _Optional[_Union[_commit_pb2.TransactionHandle, _Mapping]] = ..., batch: _Optional[_Union[Batch, _Mapping]] = ...) -> None: ...

class Batch(_message.Message):
    __slots__ = ("index", "changes", "writer_id")
    INDEX_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    WRITER_ID_FIELD_NUMBER: _ClassVar[int]
    index: int
    changes: _containers.RepeatedCompositeFieldContainer[_commit_pb2.TableChange]
    writer_id: int
    def __init__(self, index: _Optional[int] = ..., changes: _Optional[_Iterable[_Union[_commit_pb2.TableChange, _Mapping]]] = ..., writer_id: _Optional[int] = ...) -> None: ...

class RenewTransaction(_message.Message):
    __slots__ = ("transaction",)
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    transaction: _commit_pb2.TransactionHandle
    def __init__(self, transaction: _Optional[_Union[_commit_pb2.TransactionHandle, _Mapping]] = ...) -> None: ...

class RollbackTransaction(_message.Message):
    __slots__ = ("transaction", "batch_count", "kept_writer_ids")
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    BATCH_COUNT_FIELD_NUMBER: _ClassVar[int]
    KEPT_WRITER_IDS_FIELD_NUMBER: _ClassVar[int]
    transaction: _commit_pb2.TransactionHandle
    batch_count: int
    kept_writer_ids: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, transaction: _Optional[_Union[_commit_pb2.TransactionHandle, _Mapping]] = ..., batch_count: _Optional[int] = ..., kept_writer_ids: _Optional[_Iterable[int]] = ...) -> None: ...

class ResumeTransaction(_message.Message):
    __slots__ = ("transaction",)
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    transaction: _commit_pb2.TransactionHandle
    def __init__(self, transaction: _Optional[_Union[_commit_pb2.TransactionHandle, _Mapping]] = ...) -> None: ...

class AbortTransaction(_message.Message):
    __slots__ = ("transaction",)
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    transaction: _commit_pb2.TransactionHandle
    def __init__(self, transaction: _Optional[_Union[_commit_pb2.TransactionHandle, _Mapping]] = ...) -> None: ...

class GetTransaction(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class ListTransactions(_message.Message):
    __slots__ = ("after_id", "limit")
    AFTER_ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    after_id: str
    limit: int
    def __init__(self, after_id: _Optional[str] = ..., limit: _Optional[int] = ...) -> None: ...

class ListBatches(_message.Message):
    __slots__ = ("transaction_id", "first_index", "limit")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    FIRST_INDEX_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    first_index: int
    limit: int
    def __init__(self, transaction_id: _Optional[str] = ..., first_index: _Optional[int] = ..., limit: _Optional[int] = ...) -> None: ...

class TransactionDescriptor(_message.Message):
    __slots__ = ("id", "owner", "state", "base_version", "batch_count", "block_count", "stored_bytes", "lease_ms", "lease_remaining_ms", "min_sequence", "receipt", "commit_key", "commit_request_id")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[TransactionDescriptor.State]
        OPEN: _ClassVar[TransactionDescriptor.State]
        COMMITTED: _ClassVar[TransactionDescriptor.State]
        ABORTED: _ClassVar[TransactionDescriptor.State]
        EXPIRED: _ClassVar[TransactionDescriptor.State]
    STATE_UNSPECIFIED: TransactionDescriptor.State
    OPEN: TransactionDescriptor.State
    COMMITTED: TransactionDescriptor.State
    ABORTED: TransactionDescriptor.State
    EXPIRED: TransactionDescriptor.State
    ID_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    BASE_VERSION_FIELD_NUMBER: _ClassVar[int]
    BATCH_COUNT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_COUNT_FIELD_NUMBER: _ClassVar[int]
    STORED_BYTES_FIELD_NUMBER: _ClassVar[int]
    LEASE_MS_FIELD_NUMBER: _ClassVar[int]
    LEASE_REMAINING_MS_FIELD_NUMBER: _ClassVar[int]
    MIN_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    COMMIT_KEY_FIELD_NUMBER: _ClassVar[int]
    COMMIT_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    owner: str
    state: TransactionDescriptor.State
    base_version: int
    batch_count: int
    block_count: int
    stored_bytes: int
    lease_ms: int
    lease_remaining_ms: int
    min_sequence: int
    receipt: _commit_pb2.CommitReceipt
    commit_key: str
    commit_request_id: str
    def __init__(self, id: _Optional[str] = ..., owner: _Optional[str] = ..., state: _Optional[_Union[TransactionDescriptor.State, str]] = ..., base_version: _Optional[int] = ..., batch_count: _Optional[int] = ..., block_count: _Optional[int] = ..., stored_bytes: _Optional[int] = ..., lease_ms: _Optional[int] = ..., lease_remaining_ms: _Optional[int] = ..., min_sequence: _Optional[int] = ..., receipt: _Optional[_Union[_commit_pb2.CommitReceipt, _Mapping]] = ..., commit_key: _Optional[str] = ..., commit_request_id: _Optional[str] = ...) -> None: ...

class TransactionPage(_message.Message):
    __slots__ = ("transactions", "has_more")
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    transactions: _containers.RepeatedCompositeFieldContainer[TransactionDescriptor]
    has_more: bool
    def __init__(self, transactions: _Optional[_Iterable[_Union[TransactionDescriptor, _Mapping]]] = ..., has_more: bool = ...) -> None: ...

class BatchPage(_message.Message):
    __slots__ = ("batches", "has_more")
    BATCHES_FIELD_NUMBER: _ClassVar[int]
    HAS_MORE_FIELD_NUMBER: _ClassVar[int]
    batches: _containers.RepeatedCompositeFieldContainer[Batch]
    has_more: bool
    def __init__(self, batches: _Optional[_Iterable[_Union[Batch, _Mapping]]] = ..., has_more: bool = ...) -> None: ...
