from varve.v1 import read_pb2 as _read_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class InternalContext(_message.Message):
    __slots__ = ("uploads", "upload_ms", "forward_count", "cpu_time_ns")
    class CpuTimeNsEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: int
        def __init__(self, key: _Optional[str] = ..., value: _Optional[int] = ...) -> None: ...
    UPLOADS_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_MS_FIELD_NUMBER: _ClassVar[int]
    FORWARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    CPU_TIME_NS_FIELD_NUMBER: _ClassVar[int]
    uploads: _containers.RepeatedCompositeFieldContainer[UploadedObject]
    upload_ms: int
    forward_count: int
    cpu_time_ns: _containers.ScalarMap[str, int]
    def __init__(self, uploads: _Optional[_Iterable[_Union[UploadedObject, _Mapping]]] = ..., upload_ms: _Optional[int] = ..., forward_count: _Optional[int] = ..., cpu_time_ns: _Optional[_Mapping[str, int]] = ...) -> None: ...

class UploadedObject(_message.Message):
    __slots__ = ("generation", "object", "block_sizes", "block_checksums", "share")
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_SIZES_FIELD_NUMBER: _ClassVar[int]
    BLOCK_CHECKSUMS_FIELD_NUMBER: _ClassVar[int]
    SHARE_FIELD_NUMBER: _ClassVar[int]
    generation: int
    object: str
    block_sizes: _containers.RepeatedScalarFieldContainer[int]
    block_checksums: _containers.RepeatedScalarFieldContainer[int]
    share: UploadShare
    def __init__(self, generation: _Optional[int] = ..., object: _Optional[str] = ..., block_sizes: _Optional[_Iterable[int]] = ..., block_checksums: _Optional[_Iterable[int]] = ..., share: _Optional[_Union[UploadShare, _Mapping]] = ...) -> None: ...

class UploadShare(_message.Message):
    __slots__ = ("object", "start_index", "end_index")
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    START_INDEX_FIELD_NUMBER: _ClassVar[int]
    END_INDEX_FIELD_NUMBER: _ClassVar[int]
    object: UploadedObject
    start_index: int
    end_index: int
    def __init__(self, object: _Optional[_Union[UploadedObject, _Mapping]] = ..., start_index: _Optional[int] = ..., end_index: _Optional[int] = ...) -> None: ...

class BlockLocation(_message.Message):
    __slots__ = ("object", "offset", "size", "checksum")
    OBJECT_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    CHECKSUM_FIELD_NUMBER: _ClassVar[int]
    object: str
    offset: int
    size: int
    checksum: int
    def __init__(self, object: _Optional[str] = ..., offset: _Optional[int] = ..., size: _Optional[int] = ..., checksum: _Optional[int] = ...) -> None: ...

class LocatedBlock(_message.Message):
    __slots__ = ("block", "location", "removed_versions")
    BLOCK_FIELD_NUMBER: _ClassVar[int]
    LOCATION_FIELD_NUMBER: _ClassVar[int]
    REMOVED_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    block: _read_pb2.BlockDescriptor
    location: BlockLocation
    removed_versions: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, block: _Optional[_Union[_read_pb2.BlockDescriptor, _Mapping]] = ..., location: _Optional[_Union[BlockLocation, _Mapping]] = ..., removed_versions: _Optional[_Iterable[int]] = ...) -> None: ...
