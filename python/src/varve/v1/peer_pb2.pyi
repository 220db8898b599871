from varve.v1 import cluster_pb2 as _cluster_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class PeerRequest(_message.Message):
    __slots__ = ("receiver_id", "sender_id", "probe", "indirect_probe", "gossip", "standby_update", "prepare_handover", "claim_shards", "complete_handover", "get_report", "move_shards", "try_shards")
    RECEIVER_ID_FIELD_NUMBER: _ClassVar[int]
    SENDER_ID_FIELD_NUMBER: _ClassVar[int]
    PROBE_FIELD_NUMBER: _ClassVar[int]
    INDIRECT_PROBE_FIELD_NUMBER: _ClassVar[int]
    GOSSIP_FIELD_NUMBER: _ClassVar[int]
    STANDBY_UPDATE_FIELD_NUMBER: _ClassVar[int]
    PREPARE_HANDOVER_FIELD_NUMBER: _ClassVar[int]
    CLAIM_SHARDS_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_HANDOVER_FIELD_NUMBER: _ClassVar[int]
    GET_REPORT_FIELD_NUMBER: _ClassVar[int]
    MOVE_SHARDS_FIELD_NUMBER: _ClassVar[int]
    TRY_SHARDS_FIELD_NUMBER: _ClassVar[int]
    receiver_id: str
    sender_id: str
    probe: Probe
    indirect_probe: IndirectProbe
    gossip: ViewEntries
    standby_update: StandbyUpdate
    prepare_handover: PrepareHandover
    claim_shards: ClaimShards
    complete_handover: CompleteHandover
    get_report: bool
    move_shards: MoveShards
    try_shards: TryShards
    def __init__(self, receiver_id: _Optional[str] = ..., sender_id: _Optional[str] = ..., probe: _Optional[_Union[Probe, _Mapping]] = ..., indirect_probe: _Optional[_Union[IndirectProbe, _Mapping]] = ..., gossip: _Optional[_Union[ViewEntries, _Mapping]] = ..., standby_update: _Optional[_Union[StandbyUpdate, _Mapping]] = ..., prepare_handover: _Optional[_Union[PrepareHandover, _Mapping]] = ..., claim_shards: _Optional[_Union[ClaimShards, _Mapping]] = ..., complete_handover: _Optional[_Union[CompleteHandover, _Mapping]] = ..., get_report: bool = ..., move_shards: _Optional[_Union[MoveShards, _Mapping]] = ..., try_shards: _Optional[_Union[TryShards, _Mapping]] = ...) -> None: ...

class PeerResponse(_message.Message):
    __slots__ = ("wrong_receiver", "accepted", "entries", "ready_shards", "report")
    WRONG_RECEIVER_FIELD_NUMBER: _ClassVar[int]
    ACCEPTED_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    READY_SHARDS_FIELD_NUMBER: _ClassVar[int]
    REPORT_FIELD_NUMBER: _ClassVar[int]
    wrong_receiver: bool
    accepted: bool
    entries: ViewEntries
    ready_shards: _containers.RepeatedScalarFieldContainer[int]
    report: NodeReport
    def __init__(self, wrong_receiver: bool = ..., accepted: bool = ..., entries: _Optional[_Union[ViewEntries, _Mapping]] = ..., ready_shards: _Optional[_Iterable[int]] = ..., report: _Optional[_Union[NodeReport, _Mapping]] = ...) -> None: ...

class NodeReport(_message.Message):
    __slots__ = ("thread_wait_us", "store_write_ms", "writing", "excess_log_stall_ms", "warm", "slowed", "unreadable_key", "unwritable_key", "link_saturated", "written_bytes_per_second", "link_queued")
    THREAD_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    STORE_WRITE_MS_FIELD_NUMBER: _ClassVar[int]
    WRITING_FIELD_NUMBER: _ClassVar[int]
    EXCESS_LOG_STALL_MS_FIELD_NUMBER: _ClassVar[int]
    WARM_FIELD_NUMBER: _ClassVar[int]
    SLOWED_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_KEY_FIELD_NUMBER: _ClassVar[int]
    UNWRITABLE_KEY_FIELD_NUMBER: _ClassVar[int]
    LINK_SATURATED_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    LINK_QUEUED_FIELD_NUMBER: _ClassVar[int]
    thread_wait_us: int
    store_write_ms: int
    writing: bool
    excess_log_stall_ms: int
    warm: bool
    slowed: bool
    unreadable_key: str
    unwritable_key: str
    link_saturated: bool
    written_bytes_per_second: int
    link_queued: bool
    def __init__(self, thread_wait_us: _Optional[int] = ..., store_write_ms: _Optional[int] = ..., writing: bool = ..., excess_log_stall_ms: _Optional[int] = ..., warm: bool = ..., slowed: bool = ..., unreadable_key: _Optional[str] = ..., unwritable_key: _Optional[str] = ..., link_saturated: bool = ..., written_bytes_per_second: _Optional[int] = ..., link_queued: bool = ...) -> None: ...

class MoveShards(_message.Message):
    __slots__ = ("target", "shards")
    TARGET_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    target: _cluster_pb2.NodeDescriptor
    shards: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, target: _Optional[_Union[_cluster_pb2.NodeDescriptor, _Mapping]] = ..., shards: _Optional[_Iterable[int]] = ...) -> None: ...

class TryShards(_message.Message):
    __slots__ = ("shards", "unreadable_key", "unwritable_key")
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    UNREADABLE_KEY_FIELD_NUMBER: _ClassVar[int]
    UNWRITABLE_KEY_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedScalarFieldContainer[int]
    unreadable_key: str
    unwritable_key: str
    def __init__(self, shards: _Optional[_Iterable[int]] = ..., unreadable_key: _Optional[str] = ..., unwritable_key: _Optional[str] = ...) -> None: ...

class Probe(_message.Message):
    __slots__ = ("hold_ms", "view_digests", "sender")
    HOLD_MS_FIELD_NUMBER: _ClassVar[int]
    VIEW_DIGESTS_FIELD_NUMBER: _ClassVar[int]
    SENDER_FIELD_NUMBER: _ClassVar[int]
    hold_ms: int
    view_digests: _containers.RepeatedScalarFieldContainer[int]
    sender: Member
    def __init__(self, hold_ms: _Optional[int] = ..., view_digests: _Optional[_Iterable[int]] = ..., sender: _Optional[_Union[Member, _Mapping]] = ...) -> None: ...

class IndirectProbe(_message.Message):
    __slots__ = ("target", "timeout_ms")
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    target: _cluster_pb2.NodeDescriptor
    timeout_ms: int
    def __init__(self, target: _Optional[_Union[_cluster_pb2.NodeDescriptor, _Mapping]] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class ViewEntries(_message.Message):
    __slots__ = ("members", "leaders")
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LEADERS_FIELD_NUMBER: _ClassVar[int]
    members: _containers.RepeatedCompositeFieldContainer[Member]
    leaders: _containers.RepeatedCompositeFieldContainer[ShardLeader]
    def __init__(self, members: _Optional[_Iterable[_Union[Member, _Mapping]]] = ..., leaders: _Optional[_Iterable[_Union[ShardLeader, _Mapping]]] = ...) -> None: ...

class Member(_message.Message):
    __slots__ = ("node", "incarnation", "state", "capacity", "revision", "evicted", "store_impaired", "reports_store_fault")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        ACTIVE: _ClassVar[Member.State]
        DRAINING: _ClassVar[Member.State]
        UNREACHABLE: _ClassVar[Member.State]
        REMOVED: _ClassVar[Member.State]
    ACTIVE: Member.State
    DRAINING: Member.State
    UNREACHABLE: Member.State
    REMOVED: Member.State
    NODE_FIELD_NUMBER: _ClassVar[int]
    INCARNATION_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    CAPACITY_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    EVICTED_FIELD_NUMBER: _ClassVar[int]
    STORE_IMPAIRED_FIELD_NUMBER: _ClassVar[int]
    REPORTS_STORE_FAULT_FIELD_NUMBER: _ClassVar[int]
    node: _cluster_pb2.NodeDescriptor
    incarnation: int
    state: Member.State
    capacity: NodeCapacity
    revision: int
    evicted: bool
    store_impaired: bool
    reports_store_fault: bool
    def __init__(self, node: _Optional[_Union[_cluster_pb2.NodeDescriptor, _Mapping]] = ..., incarnation: _Optional[int] = ..., state: _Optional[_Union[Member.State, str]] = ..., capacity: _Optional[_Union[NodeCapacity, _Mapping]] = ..., revision: _Optional[int] = ..., evicted: bool = ..., store_impaired: bool = ..., reports_store_fault: bool = ...) -> None: ...

class NodeCapacity(_message.Message):
    __slots__ = ("target_load", "link_bytes_per_second", "sustained_bytes_per_second", "steal")
    class Steal(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STEAL_LOW: _ClassVar[NodeCapacity.Steal]
        STEAL_MEDIUM: _ClassVar[NodeCapacity.Steal]
        STEAL_HIGH: _ClassVar[NodeCapacity.Steal]
    STEAL_LOW: NodeCapacity.Steal
    STEAL_MEDIUM: NodeCapacity.Steal
    STEAL_HIGH: NodeCapacity.Steal
    TARGET_LOAD_FIELD_NUMBER: _ClassVar[int]
    LINK_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    SUSTAINED_BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    STEAL_FIELD_NUMBER: _ClassVar[int]
    target_load: int
    link_bytes_per_second: int
    sustained_bytes_per_second: int
    steal: NodeCapacity.Steal
    def __init__(self, target_load: _Optional[int] = ..., link_bytes_per_second: _Optional[int] = ..., sustained_bytes_per_second: _Optional[int] = ..., steal: _Optional[_Union[NodeCapacity.Steal, str]] = ...) -> None: ...

class ShardLeader(_message.Message):
    __slots__ = ("shard", "epoch", "node", "revision", "load", "standby_id", "byte_load")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    REVISION_FIELD_NUMBER: _ClassVar[int]
    LOAD_FIELD_NUMBER: _ClassVar[int]
    STANDBY_ID_FIELD_NUMBER: _ClassVar[int]
    BYTE_LOAD_FIELD_NUMBER: _ClassVar[int]
    shard: int
    epoch: int
    node: _cluster_pb2.NodeDescriptor
    revision: int
    load: int
    standby_id: str
    byte_load: int
    def __init__(self, shard: _Optional[int] = ..., epoch: _Optional[int] = ..., node: _Optional[_Union[_cluster_pb2.NodeDescriptor, _Mapping]] = ..., revision: _Optional[int] = ..., load: _Optional[int] = ..., standby_id: _Optional[str] = ..., byte_load: _Optional[int] = ...) -> None: ...

class StandbyUpdate(_message.Message):
    __slots__ = ("shard", "update")
    SHARD_FIELD_NUMBER: _ClassVar[int]
    UPDATE_FIELD_NUMBER: _ClassVar[int]
    shard: int
    update: bytes
    def __init__(self, shard: _Optional[int] = ..., update: _Optional[bytes] = ...) -> None: ...

class PrepareHandover(_message.Message):
    __slots__ = ("shards", "reason")
    class Reason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        REBALANCING: _ClassVar[PrepareHandover.Reason]
        SHUTDOWN: _ClassVar[PrepareHandover.Reason]
    REBALANCING: PrepareHandover.Reason
    SHUTDOWN: PrepareHandover.Reason
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedScalarFieldContainer[int]
    reason: PrepareHandover.Reason
    def __init__(self, shards: _Optional[_Iterable[int]] = ..., reason: _Optional[_Union[PrepareHandover.Reason, str]] = ...) -> None: ...

class ClaimShards(_message.Message):
    __slots__ = ("shards",)
    class LedShard(_message.Message):
        __slots__ = ("shard", "epoch")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        EPOCH_FIELD_NUMBER: _ClassVar[int]
        shard: int
        epoch: int
        def __init__(self, shard: _Optional[int] = ..., epoch: _Optional[int] = ...) -> None: ...
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedCompositeFieldContainer[ClaimShards.LedShard]
    def __init__(self, shards: _Optional[_Iterable[_Union[ClaimShards.LedShard, _Mapping]]] = ...) -> None: ...

class CompleteHandover(_message.Message):
    __slots__ = ("shards",)
    class ReleasedShard(_message.Message):
        __slots__ = ("shard", "epoch", "end_slot")
        SHARD_FIELD_NUMBER: _ClassVar[int]
        EPOCH_FIELD_NUMBER: _ClassVar[int]
        END_SLOT_FIELD_NUMBER: _ClassVar[int]
        shard: int
        epoch: int
        end_slot: int
        def __init__(self, shard: _Optional[int] = ..., epoch: _Optional[int] = ..., end_slot: _Optional[int] = ...) -> None: ...
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    shards: _containers.RepeatedCompositeFieldContainer[CompleteHandover.ReleasedShard]
    def __init__(self, shards: _Optional[_Iterable[_Union[CompleteHandover.ReleasedShard, _Mapping]]] = ...) -> None: ...

class NodeRecord(_message.Message):
    __slots__ = ("node", "sequence", "heartbeat_interval_ms")
    NODE_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    HEARTBEAT_INTERVAL_MS_FIELD_NUMBER: _ClassVar[int]
    node: _cluster_pb2.NodeDescriptor
    sequence: int
    heartbeat_interval_ms: int
    def __init__(self, node: _Optional[_Union[_cluster_pb2.NodeDescriptor, _Mapping]] = ..., sequence: _Optional[int] = ..., heartbeat_interval_ms: _Optional[int] = ...) -> None: ...
