from varve.v1 import activity_pb2 as _activity_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class GetClusterStatus(_message.Message):
    __slots__ = ("filter", "activity", "write_record")
    FILTER_FIELD_NUMBER: _ClassVar[int]
    ACTIVITY_FIELD_NUMBER: _ClassVar[int]
    WRITE_RECORD_FIELD_NUMBER: _ClassVar[int]
    filter: ShardFilter
    activity: _activity_pb2.ActivityFilter
    write_record: bool
    def __init__(self, filter: _Optional[_Union[ShardFilter, _Mapping]] = ..., activity: _Optional[_Union[_activity_pb2.ActivityFilter, _Mapping]] = ..., write_record: bool = ...) -> None: ...

class ShardFilter(_message.Message):
    __slots__ = ("shards",)
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, shards: _Optional[_Iterable[int]] = ...) -> None: ...

class ClusterDescriptor(_message.Message):
    __slots__ = ("cluster_id", "nodes", "shards", "responder_id", "filtered", "store_uri", "activity", "record_sequence", "probe_delay_ms")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    RESPONDER_ID_FIELD_NUMBER: _ClassVar[int]
    FILTERED_FIELD_NUMBER: _ClassVar[int]
    STORE_URI_FIELD_NUMBER: _ClassVar[int]
    ACTIVITY_FIELD_NUMBER: _ClassVar[int]
    RECORD_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    PROBE_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    nodes: _containers.RepeatedCompositeFieldContainer[NodeDescriptor]
    shards: _containers.RepeatedCompositeFieldContainer[ShardDescriptor]
    responder_id: str
    filtered: bool
    store_uri: str
    activity: _activity_pb2.NodeActivity
    record_sequence: int
    probe_delay_ms: int
    def __init__(self, cluster_id: _Optional[str] = ..., nodes: _Optional[_Iterable[_Union[NodeDescriptor, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[ShardDescriptor, _Mapping]]] = ..., responder_id: _Optional[str] = ..., filtered: bool = ..., store_uri: _Optional[str] = ..., activity: _Optional[_Union[_activity_pb2.NodeActivity, _Mapping]] = ..., record_sequence: _Optional[int] = ..., probe_delay_ms: _Optional[int] = ...) -> None: ...

class NodeDescriptor(_message.Message):
    __slots__ = ("id", "address", "http_address", "pid", "protocol_version")
    ID_FIELD_NUMBER: _ClassVar[int]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    PID_FIELD_NUMBER: _ClassVar[int]
    PROTOCOL_VERSION_FIELD_NUMBER: _ClassVar[int]
    id: str
    address: str
    http_address: str
    pid: int
    protocol_version: int
    def __init__(self, id: _Optional[str] = ..., address: _Optional[str] = ..., http_address: _Optional[str] = ..., pid: _Optional[int] = ..., protocol_version: _Optional[int] = ...) -> None: ...

class NodeIdentity(_message.Message):
    __slots__ = ("cluster_id", "node_id", "is_learned")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_ID_FIELD_NUMBER: _ClassVar[int]
    IS_LEARNED_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    node_id: str
    is_learned: bool
    def __init__(self, cluster_id: _Optional[str] = ..., node_id: _Optional[str] = ..., is_learned: bool = ...) -> None: ...

class ShardDescriptor(_message.Message):
    __slots__ = ("shard", "leader_id", "leader_address", "epoch", "standby_address", "preferred_leader_id")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    LEADER_ID_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    STANDBY_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    PREFERRED_LEADER_ID_FIELD_NUMBER: _ClassVar[int]
    shard: int
    leader_id: str
    leader_address: str
    epoch: int
    standby_address: str
    preferred_leader_id: str
    def __init__(self, shard: _Optional[int] = ..., leader_id: _Optional[str] = ..., leader_address: _Optional[str] = ..., epoch: _Optional[int] = ..., standby_address: _Optional[str] = ..., preferred_leader_id: _Optional[str] = ...) -> None: ...
