"""The Python client of Varve. Start with `connect`."""

from varve import aio
from varve._call import CommitFuture
from varve._job import Outcome, OutcomeState
from varve._request_ids import generate_request_id
from varve._version import __version__
from varve.blocking import Client, CommitBuilder, Database, Snapshot, Table, connect
from varve.errors import (
    AlreadyCommittedError,
    IdentityReusedError,
    InvalidRequestError,
    NotFoundError,
    OffsetConflictError,
    RejectedError,
    RequestIdReusedError,
    SchemaChangedError,
    SupersededError,
    UnavailableError,
    UncertainOutcomeError,
    VarveError,
    VersionConflictError,
    VersionExpiredError,
)
from varve.results import BlockInfo, BranchInfo, ChangeResult, CommitResult, HoldInfo, TagInfo, VersionInfo
from varve.rows import Rows

__all__ = [
    "AlreadyCommittedError",
    "BlockInfo",
    "BranchInfo",
    "ChangeResult",
    "Client",
    "CommitBuilder",
    "CommitFuture",
    "CommitResult",
    "Database",
    "HoldInfo",
    "IdentityReusedError",
    "InvalidRequestError",
    "NotFoundError",
    "OffsetConflictError",
    "Outcome",
    "OutcomeState",
    "RejectedError",
    "RequestIdReusedError",
    "Rows",
    "SchemaChangedError",
    "Snapshot",
    "SupersededError",
    "Table",
    "TagInfo",
    "UnavailableError",
    "UncertainOutcomeError",
    "VarveError",
    "VersionConflictError",
    "VersionExpiredError",
    "VersionInfo",
    "__version__",
    "aio",
    "connect",
    "generate_request_id",
]
