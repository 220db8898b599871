from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class ActivityFilter(_message.Message):
    __slots__ = ("databases", "database_prefixes")
    DATABASES_FIELD_NUMBER: _ClassVar[int]
    DATABASE_PREFIXES_FIELD_NUMBER: _ClassVar[int]
    databases: _containers.RepeatedScalarFieldContainer[str]
    database_prefixes: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, databases: _Optional[_Iterable[str]] = ..., database_prefixes: _Optional[_Iterable[str]] = ...) -> None: ...

class NodeActivity(_message.Message):
    __slots__ = ("failed_checks", "samples", "commit_rates", "mutation_counts")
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
    FAILED_CHECKS_FIELD_NUMBER: _ClassVar[int]
    SAMPLES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_RATES_FIELD_NUMBER: _ClassVar[int]
    MUTATION_COUNTS_FIELD_NUMBER: _ClassVar[int]
    failed_checks: _containers.RepeatedScalarFieldContainer[str]
    samples: _containers.RepeatedCompositeFieldContainer[ActivitySample]
    commit_rates: _containers.ScalarMap[str, float]
    mutation_counts: _containers.ScalarMap[str, int]
    def __init__(self, failed_checks: _Optional[_Iterable[str]] = ..., samples: _Optional[_Iterable[_Union[ActivitySample, _Mapping]]] = ..., commit_rates: _Optional[_Mapping[str, float]] = ..., mutation_counts: _Optional[_Mapping[str, int]] = ...) -> None: ...

class ActivitySample(_message.Message):
    __slots__ = ("commit_rates", "replay_rate", "refusal_rate", "unavailable_rate")
    COMMIT_RATES_FIELD_NUMBER: _ClassVar[int]
    REPLAY_RATE_FIELD_NUMBER: _ClassVar[int]
    REFUSAL_RATE_FIELD_NUMBER: _ClassVar[int]
    UNAVAILABLE_RATE_FIELD_NUMBER: _ClassVar[int]
    commit_rates: _containers.RepeatedScalarFieldContainer[float]
    replay_rate: float
    refusal_rate: float
    unavailable_rate: float
    def __init__(self, commit_rates: _Optional[_Iterable[float]] = ..., replay_rate: _Optional[float] = ..., refusal_rate: _Optional[float] = ..., unavailable_rate: _Optional[float] = ...) -> None: ...
