"""The outcome classes. Only `RejectedError` means that no run of a mutation had an effect."""

from varve._branches import describe_name
from varve.results import CommitResult
from varve.v1 import failure_pb2 as failures
from varve.v1.failure_pb2 import Failure, FailureCode

TRANSIENT_CODES = frozenset(
    {
        failures.LEADERSHIP_LOST,
        failures.CONNECTION_LOST,
        failures.TIMEOUT,
        failures.NOT_LEADER,
        failures.OVERLOADED,
        failures.UNREACHABLE,
        failures.STORE_UNAVAILABLE,
        failures.UPLOAD_REQUIRED,
    }
)


def _get_code_name(failure: Failure) -> str:
    return FailureCode.Name(failure.code) if failure.code in FailureCode.values() else "UNRECOGNIZED"


class VarveError(Exception):
    """The base of all outcomes other than success. `code` is the name of the protocol's failure code."""

    def __init__(self, failure: Failure, *identity: str | None) -> None:
        # Pickle calls the constructor with these arguments, as when a process pool returns the error.
        super().__init__(failure, *identity)
        self.failure = failure
        self.code = _get_code_name(failure)

    def __str__(self) -> str:
        return self.failure.message


class RejectedError(VarveError):
    """A plain error: the call had no effect and never will."""


class InvalidRequestError(RejectedError):
    """An argument is malformed or exceeds a limit, or rows do not fit their table."""


class NotFoundError(RejectedError):
    """A database, version, tag, table or block does not exist. `code` says which."""


class UnavailableError(RejectedError):
    """The cluster was unreachable or overloaded. The same call may succeed later."""


class VersionExpiredError(RejectedError):
    """The version existed, but has expired."""


class VersionConflictError(RejectedError):
    """A precondition of a commit did not hold."""

    @property
    def current_version(self) -> int:
        return self.failure.current_version


class SchemaChangedError(RejectedError):
    """Another column has taken a name that the table handle had used. Check the names, and call `get_table` again."""


class OffsetConflictError(RejectedError):
    """An offset did not have the expected value. Read it again, and continue from there."""


class IdentityReusedError(VarveError):
    """The idempotency key or the request id belongs to another mutation."""

    @property
    def existing_commit(self) -> CommitResult | None:
        if not self.failure.HasField("existing_commit"):
            return None
        return CommitResult.from_receipt(self.failure.existing_commit, replayed=True)


class AlreadyCommittedError(IdentityReusedError):
    """The key was committed with other content, or a repeated run of a committed job failed."""


class RequestIdReusedError(IdentityReusedError):
    """The request id names an earlier mutation with other arguments."""


class SupersededError(VarveError):
    """This run of a keyed job had no effect and never will, but another run may commit the job.

    Its key was resolved, or another run failed, after it began. Run the job again with the same key, and with a new
    request id if you saved one. Do not call `resolve`, which would stop the other runs too.
    """


class UncertainOutcomeError(VarveError):
    """The mutation may have taken effect, or may still do so. `Database.resolve` gives a final answer."""

    def __init__(self, failure: Failure, database: str, request_id: str | None, idempotency_key: str | None) -> None:
        super().__init__(failure, database, request_id, idempotency_key)
        self.database = database
        self.request_id = request_id
        self.idempotency_key = idempotency_key

    def __str__(self) -> str:
        identity = f"idempotency key '{self.idempotency_key}'" if self.idempotency_key else f"request {self.request_id}"
        return f"Uncertain outcome of {identity} in database {describe_name(self.database)}: {self.failure.message}"


_REJECTION_TYPES: dict[str, type[RejectedError]] = {
    "VERSION_CONFLICT": VersionConflictError,
    "METADATA_CONFLICT": VersionConflictError,
    "OFFSET_CONFLICT": OffsetConflictError,
    "SCHEMA_CHANGED": SchemaChangedError,
    "VERSION_EXPIRED": VersionExpiredError,
    "INVALID_ARGUMENT": InvalidRequestError,
}


def create_rejection(failure: Failure) -> RejectedError:
    if failure.code in TRANSIENT_CODES:
        return UnavailableError(failure)
    name = _get_code_name(failure)
    return _REJECTION_TYPES.get(name, NotFoundError if name.endswith("_NOT_FOUND") else RejectedError)(failure)
