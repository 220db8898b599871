from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ActivityFilter(_message.Message):
    __slots__ = ("databases", "database_prefixes", "only_samples")
    DATABASES_FIELD_NUMBER: _ClassVar[int]
    DATABASE_PREFIXES_FIELD_NUMBER: _ClassVar[int]
    ONLY_SAMPLES_FIELD_NUMBER: _ClassVar[int]
    databases: _containers.RepeatedScalarFieldContainer[str]
    database_prefixes: _containers.RepeatedScalarFieldContainer[str]
    only_samples: bool
    def __init__(self, databases: _Optional[_Iterable[str]] = ..., database_prefixes: _Optional[_Iterable[str]] = ..., only_samples: bool = ...) -> None: ...

class NodeActivity(_message.Message):
    __slots__ = ("failed_checks", "samples", "commit_rates", "mutation_counts", "checkpoint_stall_seconds", "peer_samples", "is_log_redundancy_reduced", "lost_history_shards")
    class CommitRatesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: float
        def __init__(self, key: _Optional[str] = ..., value: _Optional[float] = ...) -> None: ...
    class MutationCountsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    class CheckpointStallSecondsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: int
        value: int
        def __init__(self, key: _Optional[int] = ..., value: _Optional[int] = ...) -> None: ...
    class PeerSamplesEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: ActivitySamples
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[ActivitySamples, _Mapping]] = ...) -> None: ...
    FAILED_CHECKS_FIELD_NUMBER: _ClassVar[int]
    SAMPLES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_RATES_FIELD_NUMBER: _ClassVar[int]
    MUTATION_COUNTS_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_STALL_SECONDS_FIELD_NUMBER: _ClassVar[int]
    PEER_SAMPLES_FIELD_NUMBER: _ClassVar[int]
    IS_LOG_REDUNDANCY_REDUCED_FIELD_NUMBER: _ClassVar[int]
    LOST_HISTORY_SHARDS_FIELD_NUMBER: _ClassVar[int]
    failed_checks: _containers.RepeatedScalarFieldContainer[str]
    samples: _containers.RepeatedCompositeFieldContainer[ActivitySample]
    commit_rates: _containers.ScalarMap[str, float]
    mutation_counts: _containers.ScalarMap[str, int]
    checkpoint_stall_seconds: _containers.ScalarMap[int, int]
    peer_samples: _containers.MessageMap[str, ActivitySamples]
    is_log_redundancy_reduced: bool
    lost_history_shards: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, failed_checks: _Optional[_Iterable[str]] = ..., samples: _Optional[_Iterable[_Union[ActivitySample, _Mapping]]] = ..., commit_rates: _Optional[_Mapping[str, float]] = ..., mutation_counts: _Optional[_Mapping[str, int]] = ..., checkpoint_stall_seconds: _Optional[_Mapping[int, int]] = ..., peer_samples: _Optional[_Mapping[str, ActivitySamples]] = ..., is_log_redundancy_reduced: bool = ..., lost_history_shards: _Optional[_Iterable[int]] = ...) -> None: ...

class ActivitySamples(_message.Message):
    __slots__ = ("samples",)
    SAMPLES_FIELD_NUMBER: _ClassVar[int]
    samples: _containers.RepeatedCompositeFieldContainer[ActivitySample]
    def __init__(self, samples: _Optional[_Iterable[_Union[ActivitySample, _Mapping]]] = ...) -> None: ...

class ActivitySample(_message.Message):
    __slots__ = ("commit_rates", "replay_rate", "refusal_rate", "unavailable_rate", "block_read_rate", "failed_block_read_rate", "store_request_rate", "throttled_request_rate")
    COMMIT_RATES_FIELD_NUMBER: _ClassVar[int]
    REPLAY_RATE_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_RATE_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_RATE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_READ_RATE_FIELD_NUMBER: _ClassVar[int]
    FAILED_BLOCK_READ_RATE_FIELD_NUMBER: _ClassVar[int]
    STORE_REQUEST_RATE_FIELD_NUMBER: _ClassVar[int]
    THROTTLED_REQUEST_RATE_FIELD_NUMBER: _ClassVar[int]
    commit_rates: _containers.RepeatedScalarFieldContainer[float]
    replay_rate: float
    refusal_rate: float
    unavailable_rate: float
    block_read_rate: float
    failed_block_read_rate: float
    store_request_rate: float
    throttled_request_rate: float
    def __init__(self, commit_rates: _Optional[_Iterable[float]] = ..., replay_rate: _Optional[float] = ..., refusal_rate: _Optional[float] = ..., unavailable_rate: _Optional[float] = ..., block_read_rate: _Optional[float] = ..., failed_block_read_rate: _Optional[float] = ..., store_request_rate: _Optional[float] = ..., throttled_request_rate: _Optional[float] = ...) -> None: ...
