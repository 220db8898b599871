"""Rules R10 and R11: what the responses to a mutation prove. No other module decides an outcome."""

import asyncio
import enum
import math
import threading
import time
import weakref
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TypeVar

from varve._request_ids import attach_key, generate_keyed_request_id, generate_request_id, select_key
from varve._router import Router
from varve.errors import (
    AlreadyCommittedError,
    IdentityReusedError,
    RejectedError,
    RequestIdReusedError,
    SupersededError,
    UncertainOutcomeError,
    VarveError,
    create_rejection,
)
from varve.results import CommitResult
from varve.v1 import failure_pb2 as failures
from varve.v1.commit_pb2 import CommitReceipt, GetLogPosition
from varve.v1.failure_pb2 import Failure
from varve.v1.service_pb2 import GetOutcome, OutcomeReport, Request, Resolve, Response, RunStart

_T = TypeVar("_T")

_MAX_KNOWN_FENCE_COUNT = 10_000
# A node that answers with one of these still admits a resolve.
_RESOLVABLE_CODES = (failures.OVERLOADED, failures.TOO_LARGE)
# The monotonic clocks of two hosts differ in rate by at most this factor.
_MAX_CLOCK_RATIO = 1.001


def is_unrecorded_conflict(failure: Failure) -> bool:
    return failure.outcome_class == failures.NOT_ADMITTED and failure.code // 100 == failures.REFUSED


class OutcomeState(enum.Enum):
    NOT_FOUND = OutcomeReport.NOT_FOUND
    """Nothing is recorded. The request may still arrive and execute."""
    COMMITTED = OutcomeReport.COMMITTED
    REFUSED = OutcomeReport.REFUSED
    CANCELLED = OutcomeReport.CANCELLED
    """No run that began earlier had an effect or ever will."""


@dataclass(frozen=True, slots=True)
class Outcome:
    state: OutcomeState
    commit: CommitResult | None
    refusal: RejectedError | None


async def send_lookup(router: Router, keys: "KeyRegistry", request: Request) -> Outcome:
    """Sends a get_outcome or resolve `request`."""
    response, _ = await router.send_request(request, router.compute_deadline())
    keys.record_fence(request, response)
    if response.failure.outcome_class in (failures.REFUSED, failures.INVALID):
        raise create_rejection(response.failure)
    if response.failure.outcome_class == failures.IDENTITY_REUSED:
        raise _create_reuse_error(response.failure)
    if response.HasField("failure"):
        key = request.idempotency_key or None
        request_id = attach_key(request.request_id, key) if request.request_id else None
        raise UncertainOutcomeError(response.failure, request.database, request_id, key)
    recorded = response.outcome.response
    return Outcome(
        OutcomeState(response.outcome.state),
        CommitResult.from_receipt(recorded.receipt, True, recorded.undone) if recorded.HasField("receipt") else None,
        create_rejection(recorded.failure) if recorded.HasField("failure") else None,
    )


def _create_reuse_error(failure: Failure) -> IdentityReusedError:
    return (AlreadyCommittedError if failure.code == failures.ALREADY_COMMITTED else RequestIdReusedError)(failure)


class _KeyState:
    is_resolved = False


class KeyRegistry:
    """Orders the keyed calls of one client and the fences that it causes or learns of, without a clock."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._states: weakref.WeakValueDictionary[tuple[str, str], _KeyState] = weakref.WeakValueDictionary()
        self._fences: dict[tuple[str, str], int] = {}

    def register_call(self, database: str, key: str) -> _KeyState:
        with self._lock:
            return self._states.setdefault((database, key), _KeyState())

    def supersede_calls(self, database: str, key: str) -> None:
        with self._lock:
            self._states.pop((database, key), _KeyState()).is_resolved = True

    def record_fence(self, request: Request, response: Response) -> None:
        position = max(response.failure.log_position, response.outcome.log_position)
        if position > 0 and request.idempotency_key:
            name = request.database, request.idempotency_key
            with self._lock:
                self._fences[name] = max(position, self._fences.pop(name, 0))
                if len(self._fences) > _MAX_KNOWN_FENCE_COUNT:
                    del self._fences[next(iter(self._fences))]

    def get_known_fence(self, database: str, key: str) -> int:
        with self._lock:
            return self._fences.get((database, key), 0)


class Job:
    """One run of one mutation. All its attempts share a request id and a log position, so at most one applies."""

    def __init__(
        self,
        router: Router,
        keys: KeyRegistry,
        database: str,
        idempotency_key: str | None,
        request_id: str | None,
        timeout: float | None,
    ) -> None:
        if "" in (idempotency_key, request_id):
            raise ValueError("idempotency_key or request_id is empty; pass None for a call without one")
        if timeout is not None and not 0 < timeout < math.inf:
            raise ValueError(f"timeout is {timeout}; expected a positive number of seconds")
        idempotency_key = select_key(idempotency_key, request_id)
        self.timeout = timeout
        self.router = router
        self.database = database
        self.idempotency_key = idempotency_key
        self._request_id = request_id or (generate_keyed_request_id() if idempotency_key else generate_request_id())
        self._is_id_saved = request_id is not None
        self._key_state = None if idempotency_key is None else keys.register_call(database, idempotency_key)
        self.is_repeatable = idempotency_key is not None or self._is_id_saved
        self._keys = keys
        self._known_fence_position = 0 if idempotency_key is None else keys.get_known_fence(database, idempotency_key)
        self._start_time = time.monotonic()
        self._run_start: RunStart | None = None
        self._log_position = 0
        self._has_attempt = False
        self._has_uncertain_attempt = False
        self._has_unrecorded_attempt = False
        self.is_cancelled = False
        """Any thread may set it. The run then starts no request but the abort of its transaction."""

    @property
    def request_id(self) -> str:
        """A new id gains its cluster id once the client knows that. Both forms name the same mutation."""
        request_id = self._request_id if self._is_id_saved else self.router.binding.add_cluster_id(self._request_id)
        return attach_key(request_id, self.idempotency_key)

    def check_cancellation(self) -> None:
        if self.is_cancelled:
            raise asyncio.CancelledError

    def get_remaining_seconds(self) -> float | None:
        return None if self.timeout is None else max(0, self._start_time + self.timeout - time.monotonic())

    async def run_mutation(self, request: Request) -> CommitResult:
        await self.begin_run()
        return await self.finish_run(request, await self.send_attempt(request))

    async def begin_run(self) -> None:
        """Reads what each attempt must carry, so that a resolve of the key since the call began prevents it."""
        if self._key_state is not None:
            await self._fetch_log_position()
            if self._key_state.is_resolved:
                message = "This client resolved the key before the call had read its log position; run the job again"
                raise SupersededError(Failure(code=failures.SUPERSEDED, message=message))

    async def send_first_read(self, request: Request, *accepted_codes: int) -> Response:
        """Sends a read that precedes the first attempt. Any failure but `accepted_codes` ends the run."""
        request.database = request.database or self.database
        response = await self._send_request(request)
        if response.HasField("failure") and response.failure.code not in accepted_codes:
            is_uncertain = self.is_repeatable and response.failure.outcome_class != failures.INVALID
            raise self._create_uncertain_error(response.failure) if is_uncertain else create_rejection(response.failure)
        return response

    async def fetch_confirmed_position(self) -> None:
        """Makes the attempts of a job without a key carry a position that follows every acknowledged mutation."""
        response = await self.send_first_read(Request(get_log_position=GetLogPosition(confirmed=True)))
        self._log_position = response.log_status.log_position

    async def _fetch_log_position(self) -> None:
        status = (await self.send_first_read(Request(get_log_position=GetLogPosition()))).log_status
        self._log_position = status.log_position
        if status.HasField("shard_time_us"):
            elapsed_us = int((time.monotonic() - self._start_time) * _MAX_CLOCK_RATIO * 1e6)
            self._run_start = RunStart(
                shard_time_us=status.shard_time_us - elapsed_us, known_fence_position=self._known_fence_position
            )

    async def run_step(self, step: Awaitable[_T]) -> _T:
        """Awaits a `step` other than the mutation. Its failure alone proves nothing about other runs."""
        try:
            return await step
        except VarveError as error:
            if self._may_have_other_attempts():
                raise await self._resolve_failure(error.failure) from None
            raise create_rejection(error.failure) from None

    async def check_uncommitted(self, error: Exception) -> None:
        """Raises the job's outcome unless no run has committed. `error` ended this run before its first attempt."""
        failure = Failure(code=failures.INVALID_ARGUMENT, message=str(error))
        # A resolve would make a saved id without a key unusable for the corrected call.
        outcome = await self._resolve_failure(failure, is_lookup=self.idempotency_key is None)
        if not isinstance(outcome, RejectedError):
            raise outcome from error

    async def send_attempt(self, request: Request) -> Response:
        self.check_cancellation()
        request.database = self.database
        request.request_id = self.request_id
        request.log_position = self._log_position
        if self.idempotency_key is not None:
            request.idempotency_key = self.idempotency_key
        if self._run_start is not None:
            request.run_start.CopyFrom(self._run_start)
        self._has_attempt = True
        response, has_uncertain_attempt = await self.router.send_request(
            request, self.router.compute_deadline(), has_new_id=not self._is_id_saved
        )
        self._keys.record_fence(request, response)
        if response.HasField("failure"):
            self._has_uncertain_attempt |= has_uncertain_attempt
            self._has_unrecorded_attempt |= is_unrecorded_conflict(response.failure)
        return response

    async def finish_run(
        self,
        request: Request,
        response: Response,
        has_same_content: Callable[[CommitReceipt], Awaitable[bool]] | None = None,
    ) -> CommitResult:
        """Returns the result in the last attempt's `response`, or raises the error that holds for the whole job."""
        if response.HasField("failure"):
            error = await self._classify_failure(response)
            is_compared = response.failure.outcome_class in (failures.INVALID, failures.IDENTITY_REUSED)
            if (
                is_compared
                or response.failure.code == failures.TOO_LARGE
                or not isinstance(error, AlreadyCommittedError)
            ):
                raise error
            # Only the leader can compare this request with the commit that the resolve found.
            response = await self.send_attempt(request)
            if response.failure.outcome_class == failures.IDENTITY_REUSED:
                raise await self._classify_failure(response)
            if response.HasField("failure"):
                raise self._create_uncertain_error(response.failure)
        if has_same_content and not await self.run_step(has_same_content(response.receipt)):
            code = failures.REQUEST_ID_REUSED if self.idempotency_key is None else failures.ALREADY_COMMITTED
            message = f"The key or request id committed version {response.receipt.version} with other rows or types"
            raise _create_reuse_error(
                Failure(
                    code=code, outcome_class=failures.IDENTITY_REUSED, message=message, existing_commit=response.receipt
                )
            )
        return CommitResult.from_receipt(response.receipt, response.replayed, response.undone)

    async def confirm_replay(self, request: Request, error: IdentityReusedError) -> CommitResult:
        """Sends a `request` with the digest of the commit in `error`. Only the leader knows whether that is undone."""
        response = await self.send_attempt(request)
        if response.HasField("receipt"):
            return CommitResult.from_receipt(response.receipt, response.replayed, response.undone)
        is_reused = response.failure.outcome_class == failures.IDENTITY_REUSED
        raise error if is_reused else self._create_uncertain_error(response.failure)

    def classify_interruption(self, error: BaseException) -> BaseException:
        """Returns the outcome of a run that `error` ended: a cancellation, its timeout or an unexpected exception."""
        cause = None
        if isinstance(error, asyncio.CancelledError):
            failure = Failure(code=failures.ABORTED, message="The call was cancelled")
        elif isinstance(error, TimeoutError) and self.timeout is not None:
            failure = Failure(code=failures.TIMEOUT, message=f"The call exceeded its timeout of {self.timeout} s")
        elif self._has_attempt and not isinstance(error, VarveError):
            failure, cause = Failure(code=failures.ABORTED, message=repr(error)), error
        else:
            return error
        is_uncertain = self._has_attempt or self.is_repeatable
        outcome = self._create_uncertain_error(failure) if is_uncertain else create_rejection(failure)
        outcome.__cause__ = cause
        return outcome

    def _may_have_other_attempts(self) -> bool:
        return self.is_repeatable or self._has_uncertain_attempt or self._has_unrecorded_attempt

    async def _classify_failure(self, response: Response) -> VarveError:
        failure = response.failure
        if failure.code == failures.SUPERSEDED:
            # The key had no commit at this answer, and its fence stops every attempt with this run's position.
            return SupersededError(failure)
        match failure.outcome_class:
            case failures.IDENTITY_REUSED:
                return _create_reuse_error(failure)
            case failures.REFUSED:
                # The refusal of a saved id may be older than this run, and so may its fence.
                is_key_fenced = failure.log_position != 0 and not (self._is_id_saved and response.replayed)
                is_final = self.idempotency_key is None or is_key_fenced
            case failures.INVALID if self.idempotency_key is None and self._has_uncertain_attempt:
                # A node of another release may have accepted the earlier attempt.
                return self._create_uncertain_error(failure)
            case failures.INVALID:
                # Another run may have sent a valid request, or this one to a node of another release.
                is_final = not self._may_have_other_attempts()
            case failures.NOT_ADMITTED if is_unrecorded_conflict(failure):
                is_final = False
            case failures.NOT_ADMITTED if not self._may_have_other_attempts():
                is_final = True
            case failures.NOT_ADMITTED if failure.code in _RESOLVABLE_CODES and not self._has_uncertain_attempt:
                is_final = False
            case _:
                return self._create_uncertain_error(failure)
        return create_rejection(failure) if is_final else await self._resolve_failure(failure)

    async def _resolve_failure(self, failure: Failure, is_lookup: bool = False) -> VarveError:
        # A fenced key covers every request id, and leaves a saved one usable for a corrected run.
        resolution = await self._send_request(
            Request(
                database=self.database,
                request_id=self.request_id if self.idempotency_key is None else generate_request_id(),
                idempotency_key=self.idempotency_key,
                log_position=self._log_position,
                get_outcome=GetOutcome() if is_lookup else None,
                resolve=None if is_lookup else Resolve(),
            )
        )
        recorded = resolution.outcome.response
        if recorded.HasField("receipt"):
            message = f"The job was committed as version {recorded.receipt.version}, but this run of it failed: "
            return AlreadyCommittedError(
                Failure(
                    code=failures.ALREADY_COMMITTED, message=message + failure.message, existing_commit=recorded.receipt
                )
            )
        # No commit exists under a database name that is invalid or has never been used.
        has_no_database = resolution.failure.code in (failures.DATABASE_NOT_FOUND, failures.INVALID_ARGUMENT)
        is_unused = is_lookup and resolution.HasField("outcome")
        if has_no_database or is_unused or resolution.outcome.state in (OutcomeReport.REFUSED, OutcomeReport.CANCELLED):
            return create_rejection(failure)
        message = f"{failure.message}; resolving the job then failed: {resolution.failure.message}"
        return self._create_uncertain_error(Failure(code=resolution.failure.code, message=message))

    async def _send_request(self, request: Request) -> Response:
        self.check_cancellation()
        has_new_id = bool(request.request_id) and not (self._is_id_saved and request.request_id == self._request_id)
        response, _ = await self.router.send_request(request, self.router.compute_deadline(), has_new_id=has_new_id)
        self._keys.record_fence(request, response)
        return response

    def _create_uncertain_error(self, failure: Failure) -> UncertainOutcomeError:
        return UncertainOutcomeError(failure, self.database, self.request_id, self.idempotency_key)
