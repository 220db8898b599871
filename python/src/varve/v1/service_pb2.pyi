from varve.v1 import backup_pb2 as _backup_pb2
from varve.v1 import branch_pb2 as _branch_pb2
from varve.v1 import cluster_pb2 as _cluster_pb2
from varve.v1 import commit_pb2 as _commit_pb2
from varve.v1 import failure_pb2 as _failure_pb2
from varve.v1 import filter_pb2 as _filter_pb2
from varve.v1 import history_pb2 as _history_pb2
from varve.v1 import internal_pb2 as _internal_pb2
from varve.v1 import offset_pb2 as _offset_pb2
from varve.v1 import peer_pb2 as _peer_pb2
from varve.v1 import policy_pb2 as _policy_pb2
from varve.v1 import prepare_pb2 as _prepare_pb2
from varve.v1 import read_pb2 as _read_pb2
from varve.v1 import rows_pb2 as _rows_pb2
from varve.v1 import transaction_pb2 as _transaction_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RequestBatch(_message.Message):
    __slots__ = ("call_ids", "requests")
    CALL_IDS_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    call_ids: _containers.RepeatedScalarFieldContainer[int]
    requests: _containers.RepeatedCompositeFieldContainer[Request]
    def __init__(self, call_ids: _Optional[_Iterable[int]] = ..., requests: _Optional[_Iterable[_Union[Request, _Mapping]]] = ...) -> None: ...

class ResponseBatch(_message.Message):
    __slots__ = ("call_ids", "responses")
    CALL_IDS_FIELD_NUMBER: _ClassVar[int]
    RESPONSES_FIELD_NUMBER: _ClassVar[int]
    call_ids: _containers.RepeatedScalarFieldContainer[int]
    responses: _containers.RepeatedCompositeFieldContainer[Response]
    def __init__(self, call_ids: _Optional[_Iterable[int]] = ..., responses: _Optional[_Iterable[_Union[Response, _Mapping]]] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ("database", "request_id", "idempotency_key", "log_position", "internal", "timeout_ms", "job", "client_time_ms", "run_start", "receiver", "witnessed_positions", "trusted_caller", "include_timing", "commit", "get_log_position", "get_snapshot", "list_blocks", "read_block", "peer", "create_database", "drop_database", "get_outcome", "resolve", "list_tables", "list_history", "list_databases", "get_cluster_status", "create_tag", "delete_tag", "list_tags", "restore", "watch", "expire_versions", "estimate_release", "get_erasure", "set_hold", "delete_hold", "list_holds", "pause_marks", "list_offsets", "create_branch", "list_branches", "publish_branch", "set_policy", "list_policies", "get_usage", "begin_transaction", "stage_batch", "renew_transaction", "rollback_transaction", "resume_transaction", "abort_transaction", "get_transaction", "list_transactions", "list_batches", "commit_rows", "encode_rows", "read_rows", "plan_scan", "change_schema", "plan_upsert", "copy_rows", "plan_changes", "restore_page", "plan_restore")
    DATABASE_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    INTERNAL_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    JOB_FIELD_NUMBER: _ClassVar[int]
    CLIENT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    RUN_START_FIELD_NUMBER: _ClassVar[int]
    RECEIVER_FIELD_NUMBER: _ClassVar[int]
    WITNESSED_POSITIONS_FIELD_NUMBER: _ClassVar[int]
    TRUSTED_CALLER_FIELD_NUMBER: _ClassVar[int]
    INCLUDE_TIMING_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    GET_LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    GET_SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    LIST_BLOCKS_FIELD_NUMBER: _ClassVar[int]
    READ_BLOCK_FIELD_NUMBER: _ClassVar[int]
    PEER_FIELD_NUMBER: _ClassVar[int]
    CREATE_DATABASE_FIELD_NUMBER: _ClassVar[int]
    DROP_DATABASE_FIELD_NUMBER: _ClassVar[int]
    GET_OUTCOME_FIELD_NUMBER: _ClassVar[int]
    RESOLVE_FIELD_NUMBER: _ClassVar[int]
    LIST_TABLES_FIELD_NUMBER: _ClassVar[int]
    LIST_HISTORY_FIELD_NUMBER: _ClassVar[int]
    LIST_DATABASES_FIELD_NUMBER: _ClassVar[int]
    GET_CLUSTER_STATUS_FIELD_NUMBER: _ClassVar[int]
    CREATE_TAG_FIELD_NUMBER: _ClassVar[int]
    DELETE_TAG_FIELD_NUMBER: _ClassVar[int]
    LIST_TAGS_FIELD_NUMBER: _ClassVar[int]
    RESTORE_FIELD_NUMBER: _ClassVar[int]
    WATCH_FIELD_NUMBER: _ClassVar[int]
    EXPIRE_VERSIONS_FIELD_NUMBER: _ClassVar[int]
    ESTIMATE_RELEASE_FIELD_NUMBER: _ClassVar[int]
    GET_ERASURE_FIELD_NUMBER: _ClassVar[int]
    SET_HOLD_FIELD_NUMBER: _ClassVar[int]
    DELETE_HOLD_FIELD_NUMBER: _ClassVar[int]
    LIST_HOLDS_FIELD_NUMBER: _ClassVar[int]
    PAUSE_MARKS_FIELD_NUMBER: _ClassVar[int]
    LIST_OFFSETS_FIELD_NUMBER: _ClassVar[int]
    CREATE_BRANCH_FIELD_NUMBER: _ClassVar[int]
    LIST_BRANCHES_FIELD_NUMBER: _ClassVar[int]
    PUBLISH_BRANCH_FIELD_NUMBER: _ClassVar[int]
    SET_POLICY_FIELD_NUMBER: _ClassVar[int]
    LIST_POLICIES_FIELD_NUMBER: _ClassVar[int]
    GET_USAGE_FIELD_NUMBER: _ClassVar[int]
    BEGIN_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    STAGE_BATCH_FIELD_NUMBER: _ClassVar[int]
    RENEW_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    ROLLBACK_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    RESUME_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    ABORT_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    GET_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    LIST_TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    LIST_BATCHES_FIELD_NUMBER: _ClassVar[int]
    COMMIT_ROWS_FIELD_NUMBER: _ClassVar[int]
    ENCODE_ROWS_FIELD_NUMBER: _ClassVar[int]
    READ_ROWS_FIELD_NUMBER: _ClassVar[int]
    PLAN_SCAN_FIELD_NUMBER: _ClassVar[int]
    CHANGE_SCHEMA_FIELD_NUMBER: _ClassVar[int]
    PLAN_UPSERT_FIELD_NUMBER: _ClassVar[int]
    COPY_ROWS_FIELD_NUMBER: _ClassVar[int]
    PLAN_CHANGES_FIELD_NUMBER: _ClassVar[int]
    RESTORE_PAGE_FIELD_NUMBER: _ClassVar[int]
    PLAN_RESTORE_FIELD_NUMBER: _ClassVar[int]
    database: str
    request_id: str
    idempotency_key: str
    log_position: int
    internal: _internal_pb2.InternalContext
    timeout_ms: int
    job: JobContext
    client_time_ms: int
    run_start: RunStart
    receiver: _cluster_pb2.NodeIdentity
    witnessed_positions: _containers.RepeatedCompositeFieldContainer[EpochPosition]
    trusted_caller: str
    include_timing: bool
    commit: _commit_pb2.Commit
    get_log_position: _commit_pb2.GetLogPosition
    get_snapshot: _read_pb2.GetSnapshot
    list_blocks: _read_pb2.ListBlocks
    read_block: _read_pb2.ReadBlock
    peer: _peer_pb2.PeerRequest
    create_database: _commit_pb2.CreateDatabase
    drop_database: _commit_pb2.DropDatabase
    get_outcome: GetOutcome
    resolve: Resolve
    list_tables: _read_pb2.ListTables
    list_history: _read_pb2.ListHistory
    list_databases: _read_pb2.ListDatabases
    get_cluster_status: _cluster_pb2.GetClusterStatus
    create_tag: _history_pb2.CreateTag
    delete_tag: _history_pb2.DeleteTag
    list_tags: _history_pb2.ListTags
    restore: _history_pb2.Restore
    watch: _history_pb2.Watch
    expire_versions: _history_pb2.ExpireVersions
    estimate_release: _history_pb2.EstimateRelease
    get_erasure: _history_pb2.GetErasure
    set_hold: _history_pb2.SetHold
    delete_hold: _history_pb2.DeleteHold
    list_holds: _history_pb2.ListHolds
    pause_marks: _history_pb2.PauseMarks
    list_offsets: _offset_pb2.ListOffsets
    create_branch: _branch_pb2.CreateBranch
    list_branches: _branch_pb2.ListBranches
    publish_branch: _branch_pb2.PublishBranch
    set_policy: _policy_pb2.SetPolicy
    list_policies: _policy_pb2.ListPolicies
    get_usage: _policy_pb2.GetUsage
    begin_transaction: _transaction_pb2.BeginTransaction
    stage_batch: _transaction_pb2.StageBatch
    renew_transaction: _transaction_pb2.RenewTransaction
    rollback_transaction: _transaction_pb2.RollbackTransaction
    resume_transaction: _transaction_pb2.ResumeTransaction
    abort_transaction: _transaction_pb2.AbortTransaction
    get_transaction: _transaction_pb2.GetTransaction
    list_transactions: _transaction_pb2.ListTransactions
    list_batches: _transaction_pb2.ListBatches
    commit_rows: _rows_pb2.CommitRows
    encode_rows: _rows_pb2.EncodeRows
    read_rows: _rows_pb2.ReadRows
    plan_scan: _filter_pb2.PlanScan
    change_schema: _prepare_pb2.ChangeSchema
    plan_upsert: _prepare_pb2.PlanUpsert
    copy_rows: _prepare_pb2.CopyRows
    plan_changes: _rows_pb2.PlanChanges
    restore_page: _backup_pb2.RestorePage
    plan_restore: _backup_pb2.PlanRestore
    def __init__(self, database: _Optional[str] = ..., request_id: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., log_position: _Optional[int] = ..., internal: _Optional[_Union[_internal_pb2.InternalContext, _Mapping]] = ..., timeout_ms: _Optional[int] = ..., job: _Optional[_Union[JobContext, _Mapping]] = ..., client_time_ms: _Optional[int] = ..., run_start: _Optional[_Union[RunStart, _Mapping]] = ..., receiver: _Optional[_Union[_cluster_pb2.NodeIdentity, _Mapping]] = ..., witnessed_positions: _Optional[_Iterable[_Union[EpochPosition, _Mapping]]] = ..., trusted_caller: _Optional[str] = ..., include_timing: bool = ..., commit: _Optional[_Union[_commit_pb2.Commit, _Mapping]] = ..., get_log_position: _Optional[_Union[_commit_pb2.GetLogPosition, _Mapping]] = ..., get_snapshot: _Optional[_Union[_read_pb2.GetSnapshot, _Mapping]] = ..., list_blocks: _Optional[_Union[_read_pb2.ListBlocks, _Mapping]] = ..., read_block: _Optional[_Union[_read_pb2.ReadBlock, _Mapping]] = ..., peer: _Optional[_Union[_peer_pb2.PeerRequest, _Mapping]] = ..., create_database: _Optional[_Union[_commit_pb2.CreateDatabase, _Mapping]] = ..., drop_database: _Optional[_Union[_commit_pb2.DropDatabase, _Mapping]] = ..., get_outcome: _Optional[_Union[GetOutcome, _Mapping]] = ..., resolve: _Optional[_Union[Resolve, _Mapping]] = ..., list_tables: _Optional[_Union[_read_pb2.ListTables, _Mapping]] = ..., list_history: _Optional[_Union[_read_pb2.ListHistory, _Mapping]] = ..., list_databases: _Optional[_Union[_read_pb2.ListDatabases, _Mapping]] = ..., get_cluster_status: _Optional[_Union[_cluster_pb2.GetClusterStatus, _Mapping]] = ..., create_tag: _Optional[_Union[_history_pb2.CreateTag, _Mapping]] = ..., delete_tag: _Optional[_Union[_history_pb2.DeleteTag, _Mapping]] = ..., list_tags: _Optional[_Union[_history_pb2.ListTags, _Mapping]] = ..., restore: _Optional[_Union[_history_pb2.Restore, _Mapping]] = ..., watch: _Optional[_Union[_history_pb2.Watch, _Mapping]] = ..., expire_versions: _Optional[_Union[_history_pb2.ExpireVersions, _Mapping]] = ..., estimate_release: _Optional[_Union[_history_pb2.EstimateRelease, _Mapping]] = ..., get_erasure: _Optional[_Union[_history_pb2.GetErasure, _Mapping]] = ..., set_hold: _Optional[_Union[_history_pb2.SetHold, _Mapping]] = ..., delete_hold: _Optional[_Union[_history_pb2.DeleteHold, _Mapping]] = ..., list_holds: _Optional[_Union[_history_pb2.ListHolds, _Mapping]] = ..., pause_marks: _Optional[_Union[_history_pb2.PauseMarks, _Mapping]] = ..., list_offsets: _Optional[_Union[_offset_pb2.ListOffsets, _Mapping]] = ..., create_branch: _Optional[_Union[_branch_pb2.CreateBranch, _Mapping]] = ..., list_branches: _Optional[_Union[_branch_pb2.ListBranches, _Mapping]] = ..., publish_branch: _Optional[_Union[_branch_pb2.PublishBranch, _Mapping]] = ..., set_policy: _Optional[_Union[_policy_pb2.SetPolicy, _Mapping]] = ..., list_policies: _Optional[_Union[_policy_pb2.ListPolicies, _Mapping]] = ..., get_usage: _Optional[_Union[_policy_pb2.GetUsage, _Mapping]] = ..., begin_transaction: _Optional[_Union[_transaction_pb2.BeginTransaction, _Mapping]] = ..., stage_batch: _Optional[_Union[_transaction_pb2.StageBatch, _Mapping]] = ..., renew_transaction: _Optional[_Union[_transaction_pb2.RenewTransaction, _Mapping]] = ..., rollback_transaction: _Optional[_Union[_transaction_pb2.RollbackTransaction, _Mapping]] = ..., resume_transaction: _Optional[_Union[_transaction_pb2.ResumeTransaction, _Mapping]] = ..., abort_transaction: _Optional[_Union[_transaction_pb2.AbortTransaction, _Mapping]] = ..., get_transaction: _Optional[_Union[_transaction_pb2.GetTransaction, _Mapping]] = ..., list_transactions: _Optional[_Union[_transaction_pb2.ListTransactions, _Mapping]] = ..., list_batches: _Optional[_Union[_transaction_pb2.ListBatches, _Mapping]] = ..., commit_rows: _Optional[_Union[_rows_pb2.CommitRows, _Mapping]] = ..., encode_rows: _Optional[_Union[_rows_pb2.EncodeRows, _Mapping]] = ..., read_rows: _Optional[_Union[_rows_pb2.ReadRows, _Mapping]] = ..., plan_scan: _Optional[_Union[_filter_pb2.PlanScan, _Mapping]] = ..., change_schema: _Optional[_Union[_prepare_pb2.ChangeSchema, _Mapping]] = ..., plan_upsert: _Optional[_Union[_prepare_pb2.PlanUpsert, _Mapping]] = ..., copy_rows: _Optional[_Union[_prepare_pb2.CopyRows, _Mapping]] = ..., plan_changes: _Optional[_Union[_rows_pb2.PlanChanges, _Mapping]] = ..., restore_page: _Optional[_Union[_backup_pb2.RestorePage, _Mapping]] = ..., plan_restore: _Optional[_Union[_backup_pb2.PlanRestore, _Mapping]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("replayed", "leader_address", "undone", "queue_delay_ms", "responder", "epoch_position", "uploader_addresses", "requires_credit", "timing", "failure", "receipt", "log_status", "snapshot", "block_page", "block_content", "located_block", "peer", "outcome", "table_page", "history_page", "database_page", "cluster", "tag_page", "hold_page", "branch_page", "release_estimate", "erasure", "offset_page", "policy_page", "restore_plan", "transaction", "transaction_page", "batch_page", "encoded_rows", "key_filter", "changed_table", "upsert_plan", "change_plan", "row_page")
    REPLAYED_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    UNDONE_FIELD_NUMBER: _ClassVar[int]
    QUEUE_DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    RESPONDER_FIELD_NUMBER: _ClassVar[int]
    EPOCH_POSITION_FIELD_NUMBER: _ClassVar[int]
    UPLOADER_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    REQUIRES_CREDIT_FIELD_NUMBER: _ClassVar[int]
    TIMING_FIELD_NUMBER: _ClassVar[int]
    FAILURE_FIELD_NUMBER: _ClassVar[int]
    RECEIPT_FIELD_NUMBER: _ClassVar[int]
    LOG_STATUS_FIELD_NUMBER: _ClassVar[int]
    SNAPSHOT_FIELD_NUMBER: _ClassVar[int]
    BLOCK_PAGE_FIELD_NUMBER: _ClassVar[int]
    BLOCK_CONTENT_FIELD_NUMBER: _ClassVar[int]
    LOCATED_BLOCK_FIELD_NUMBER: _ClassVar[int]
    PEER_FIELD_NUMBER: _ClassVar[int]
    OUTCOME_FIELD_NUMBER: _ClassVar[int]
    TABLE_PAGE_FIELD_NUMBER: _ClassVar[int]
    HISTORY_PAGE_FIELD_NUMBER: _ClassVar[int]
    DATABASE_PAGE_FIELD_NUMBER: _ClassVar[int]
    CLUSTER_FIELD_NUMBER: _ClassVar[int]
    TAG_PAGE_FIELD_NUMBER: _ClassVar[int]
    HOLD_PAGE_FIELD_NUMBER: _ClassVar[int]
    BRANCH_PAGE_FIELD_NUMBER: _ClassVar[int]
    RELEASE_ESTIMATE_FIELD_NUMBER: _ClassVar[int]
    ERASURE_FIELD_NUMBER: _ClassVar[int]
    OFFSET_PAGE_FIELD_NUMBER: _ClassVar[int]
    POLICY_PAGE_FIELD_NUMBER: _ClassVar[int]
    RESTORE_PLAN_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    TRANSACTION_PAGE_FIELD_NUMBER: _ClassVar[int]
    BATCH_PAGE_FIELD_NUMBER: _ClassVar[int]
    ENCODED_ROWS_FIELD_NUMBER: _ClassVar[int]
    KEY_FILTER_FIELD_NUMBER: _ClassVar[int]
    CHANGED_TABLE_FIELD_NUMBER: _ClassVar[int]
    UPSERT_PLAN_FIELD_NUMBER: _ClassVar[int]
    CHANGE_PLAN_FIELD_NUMBER: _ClassVar[int]
    ROW_PAGE_FIELD_NUMBER: _ClassVar[int]
    replayed: bool
    leader_address: str
    undone: bool
    queue_delay_ms: int
    responder: _cluster_pb2.NodeIdentity
    epoch_position: EpochPosition
    uploader_addresses: _containers.RepeatedScalarFieldContainer[str]
    requires_credit: bool
    timing: MutationTiming
    failure: _failure_pb2.Failure
    receipt: _commit_pb2.CommitReceipt
    log_status: _commit_pb2.LogStatus
    snapshot: _read_pb2.SnapshotDescriptor
    block_page: _read_pb2.BlockPage
    block_content: _read_pb2.BlockContent
    located_block: _internal_pb2.LocatedBlock
    peer: _peer_pb2.PeerResponse
    outcome: OutcomeReport
    table_page: _read_pb2.TablePage
    history_page: _read_pb2.HistoryPage
    database_page: _read_pb2.DatabasePage
    cluster: _cluster_pb2.ClusterDescriptor
    tag_page: _history_pb2.TagPage
    hold_page: _history_pb2.HoldPage
    branch_page: _branch_pb2.BranchPage
    release_estimate: _history_pb2.ReleaseEstimatePage
    erasure: _history_pb2.ErasureStatus
    offset_page: _offset_pb2.OffsetPage
    policy_page: _policy_pb2.PolicyPage
    restore_plan: _backup_pb2.RestorePlan
    transaction: _transaction_pb2.TransactionDescriptor
    transaction_page: _transaction_pb2.TransactionPage
    batch_page: _transaction_pb2.BatchPage
    encoded_rows: _rows_pb2.EncodedRows
    key_filter: _filter_pb2.KeyFilter
    changed_table: _read_pb2.TableDescriptor
    upsert_plan: _prepare_pb2.UpsertPlan
    change_plan: _rows_pb2.ChangePlan
    row_page: _rows_pb2.RowPage
    def __init__(self, replayed: bool = ..., leader_address: _Optional[str] = ..., undone: bool = ..., queue_delay_ms: _Optional[int] = ..., responder: _Optional[_Union[_cluster_pb2.NodeIdentity, _Mapping]] = ..., epoch_position: _Optional[_Union[EpochPosition, _Mapping]] = ..., uploader_addresses: _Optional[_Iterable[str]] = ..., requires_credit: bool = ..., timing: _Optional[_Union[MutationTiming, _Mapping]] = ..., failure: _Optional[_Union[_failure_pb2.Failure, _Mapping]] = ..., receipt: _Optional[_Union[_commit_pb2.CommitReceipt, _Mapping]] = ..., log_status: _Optional[_Union[_commit_pb2.LogStatus, _Mapping]] = ..., snapshot: _Optional[_Union[_read_pb2.SnapshotDescriptor, _Mapping]] = ..., block_page: _Optional[_Union[_read_pb2.BlockPage, _Mapping]] = ..., block_content: _Optional[_Union[_read_pb2.BlockContent, _Mapping]] = ..., located_block: _Optional[_Union[_internal_pb2.LocatedBlock, _Mapping]] = ..., peer: _Optional[_Union[_peer_pb2.PeerResponse, _Mapping]] = ..., outcome: _Optional[_Union[OutcomeReport, _Mapping]] = ..., table_page: _Optional[_Union[_read_pb2.TablePage, _Mapping]] = ..., history_page: _Optional[_Union[_read_pb2.HistoryPage, _Mapping]] = ..., database_page: _Optional[_Union[_read_pb2.DatabasePage, _Mapping]] = ..., cluster: _Optional[_Union[_cluster_pb2.ClusterDescriptor, _Mapping]] = ..., tag_page: _Optional[_Union[_history_pb2.TagPage, _Mapping]] = ..., hold_page: _Optional[_Union[_history_pb2.HoldPage, _Mapping]] = ..., branch_page: _Optional[_Union[_branch_pb2.BranchPage, _Mapping]] = ..., release_estimate: _Optional[_Union[_history_pb2.ReleaseEstimatePage, _Mapping]] = ..., erasure: _Optional[_Union[_history_pb2.ErasureStatus, _Mapping]] = ..., offset_page: _Optional[_Union[_offset_pb2.OffsetPage, _Mapping]] = ..., policy_page: _Optional[_Union[_policy_pb2.PolicyPage, _Mapping]] = ..., restore_plan: _Optional[_Union[_backup_pb2.RestorePlan, _Mapping]] = ..., transaction: _Optional[_Union[_transaction_pb2.TransactionDescriptor, _Mapping]] = ..., transaction_page: _Optional[_Union[_transaction_pb2.TransactionPage, _Mapping]] = ..., batch_page: _Optional[_Union[_transaction_pb2.BatchPage, _Mapping]] = ..., encoded_rows: _Optional[_Union[_rows_pb2.EncodedRows, _Mapping]] = ..., key_filter: _Optional[_Union[_filter_pb2.KeyFilter, _Mapping]] = ..., changed_table: _Optional[_Union[_read_pb2.TableDescriptor, _Mapping]] = ..., upsert_plan: _Optional[_Union[_prepare_pb2.UpsertPlan, _Mapping]] = ..., change_plan: _Optional[_Union[_rows_pb2.ChangePlan, _Mapping]] = ..., row_page: _Optional[_Union[_rows_pb2.RowPage, _Mapping]] = ...) -> None: ...

class EpochPosition(_message.Message):
    __slots__ = ("epoch", "epoch_suffix", "position", "shard_count")
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    EPOCH_SUFFIX_FIELD_NUMBER: _ClassVar[int]
    POSITION_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    epoch: int
    epoch_suffix: int
    position: int
    shard_count: int
    def __init__(self, epoch: _Optional[int] = ..., epoch_suffix: _Optional[int] = ..., position: _Optional[int] = ..., shard_count: _Optional[int] = ...) -> None: ...

class RunStart(_message.Message):
    __slots__ = ("shard_time_us", "known_fence_position")
    SHARD_TIME_US_FIELD_NUMBER: _ClassVar[int]
    KNOWN_FENCE_POSITION_FIELD_NUMBER: _ClassVar[int]
    shard_time_us: int
    known_fence_position: int
    def __init__(self, shard_time_us: _Optional[int] = ..., known_fence_position: _Optional[int] = ...) -> None: ...

class JobContext(_message.Message):
    __slots__ = ("summary", "retries_conflicts")
    SUMMARY_FIELD_NUMBER: _ClassVar[int]
    RETRIES_CONFLICTS_FIELD_NUMBER: _ClassVar[int]
    summary: _commit_pb2.JobSummary
    retries_conflicts: bool
    def __init__(self, summary: _Optional[_Union[_commit_pb2.JobSummary, _Mapping]] = ..., retries_conflicts: bool = ...) -> None: ...

class GetOutcome(_message.Message):
    __slots__ = ("transaction_id",)
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    def __init__(self, transaction_id: _Optional[str] = ...) -> None: ...

class Resolve(_message.Message):
    __slots__ = ("transaction_id", "exempt_owner")
    TRANSACTION_ID_FIELD_NUMBER: _ClassVar[int]
    EXEMPT_OWNER_FIELD_NUMBER: _ClassVar[int]
    transaction_id: str
    exempt_owner: str
    def __init__(self, transaction_id: _Optional[str] = ..., exempt_owner: _Optional[str] = ...) -> None: ...

class OutcomeReport(_message.Message):
    __slots__ = ("state", "response", "log_position", "database_dropped", "explanation", "executing_database")
    class State(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
        __slots__ = ()
        STATE_UNSPECIFIED: _ClassVar[OutcomeReport.State]
        NOT_FOUND: _ClassVar[OutcomeReport.State]
        COMMITTED: _ClassVar[OutcomeReport.State]
        REFUSED: _ClassVar[OutcomeReport.State]
        CANCELLED: _ClassVar[OutcomeReport.State]
    STATE_UNSPECIFIED: OutcomeReport.State
    NOT_FOUND: OutcomeReport.State
    COMMITTED: OutcomeReport.State
    REFUSED: OutcomeReport.State
    CANCELLED: OutcomeReport.State
    STATE_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_FIELD_NUMBER: _ClassVar[int]
    LOG_POSITION_FIELD_NUMBER: _ClassVar[int]
    DATABASE_DROPPED_FIELD_NUMBER: _ClassVar[int]
    EXPLANATION_FIELD_NUMBER: _ClassVar[int]
    EXECUTING_DATABASE_FIELD_NUMBER: _ClassVar[int]
    state: OutcomeReport.State
    response: Response
    log_position: int
    database_dropped: bool
    explanation: str
    executing_database: str
    def __init__(self, state: _Optional[_Union[OutcomeReport.State, str]] = ..., response: _Optional[_Union[Response, _Mapping]] = ..., log_position: _Optional[int] = ..., database_dropped: bool = ..., explanation: _Optional[str] = ..., executing_database: _Optional[str] = ...) -> None: ...

class MutationTiming(_message.Message):
    __slots__ = ("node_us", "upload_us", "queue_us", "decide_us", "segment_wait_us", "store_write_us", "earlier_segments_us", "release_us")
    NODE_US_FIELD_NUMBER: _ClassVar[int]
    UPLOAD_US_FIELD_NUMBER: _ClassVar[int]
    QUEUE_US_FIELD_NUMBER: _ClassVar[int]
    DECIDE_US_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_WAIT_US_FIELD_NUMBER: _ClassVar[int]
    STORE_WRITE_US_FIELD_NUMBER: _ClassVar[int]
    EARLIER_SEGMENTS_US_FIELD_NUMBER: _ClassVar[int]
    RELEASE_US_FIELD_NUMBER: _ClassVar[int]
    node_us: int
    upload_us: int
    queue_us: int
    decide_us: int
    segment_wait_us: int
    store_write_us: int
    earlier_segments_us: int
    release_us: int
    def __init__(self, node_us: _Optional[int] = ..., upload_us: _Optional[int] = ..., queue_us: _Optional[int] = ..., decide_us: _Optional[int] = ..., segment_wait_us: _Optional[int] = ..., store_write_us: _Optional[int] = ..., earlier_segments_us: _Optional[int] = ..., release_us: _Optional[int] = ...) -> None: ...
