"""The Python client of Varve. Start with `connect`."""

from varve._job import generate_request_id
from varve.client import Client, connect
from varve.commit import CommitBuilder
from varve.database import Database, Outcome, OutcomeState
from varve.errors import (
    AlreadyCommittedError,
    IdentityReusedError,
    InvalidRequestError,
    NotFoundError,
    OffsetConflictError,
    RejectedError,
    RequestIdReusedError,
    UnavailableError,
    UncertainOutcomeError,
    VarveError,
    VersionConflictError,
    VersionExpiredError,
)
from varve.results import BlockInfo, CommitResult
from varve.rows import Rows
from varve.snapshot import Snapshot
from varve.table import Table

__all__ = [
    "AlreadyCommittedError",
    "BlockInfo",
    "Client",
    "CommitBuilder",
    "CommitResult",
    "Database",
    "IdentityReusedError",
    "InvalidRequestError",
    "NotFoundError",
    "OffsetConflictError",
    "Outcome",
    "OutcomeState",
    "RejectedError",
    "RequestIdReusedError",
    "Rows",
    "Snapshot",
    "Table",
    "UnavailableError",
    "UncertainOutcomeError",
    "VarveError",
    "VersionConflictError",
    "VersionExpiredError",
    "connect",
    "generate_request_id",
]
