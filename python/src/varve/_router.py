"""Selects nodes, and re-sends a request until its response is final."""

import asyncio
import random
import time
from typing import NamedTuple

import xxhash

from varve._binding import ClusterBinding
from varve._branches import BRANCH_SEPARATOR
from varve._budget import RetryBudget
from varve._connection import Connection, Credentials, create_failure_response
from varve._request_ids import generate_request_id
from varve._witness import WitnessedPositions
from varve.errors import TRANSIENT_CODES, create_rejection
from varve.v1 import failure_pb2 as failures
from varve.v1.cluster_pb2 import GetClusterStatus, NodeIdentity, ShardFilter
from varve.v1.service_pb2 import Request, Response

_MAX_REQUEST_BYTES = 64 << 20
_FIRST_ATTEMPT_TIMEOUT_SECONDS = 2.0
_MIN_BYTES_PER_SECOND = 1 << 20
_MIN_BACKOFF_SECONDS = 0.01
_MAX_BACKOFF_SECONDS = 1.0
_RECONNECT_DELAY_SECONDS = 1.0
_MIN_UPLOAD_BYTES = 16 << 10
_UPLOADER_LIFETIME_SECONDS = 10.0


class Reply(NamedTuple):
    response: Response
    has_uncertain_attempt: bool


class _Uploaders(NamedTuple):
    addresses: list[str]
    expiry_time: float


def _create_probe() -> Request:
    return Request(get_cluster_status=GetClusterStatus(filter=ShardFilter()))


def _is_mutation(request: Request) -> bool:
    return request.HasField("resolve") or (bool(request.request_id) and not request.HasField("get_outcome"))


class Router:
    """Any node accepts any request, so a request goes to its leader only if that connection is ready."""

    def __init__(self, endpoints: list[str], credentials: Credentials, timeout: float, cluster_id: str) -> None:
        self.timeout = timeout
        self._endpoints = endpoints
        self._credentials = credentials
        self._connections: dict[str, Connection] = {}
        self._leader_addresses: list[str] = []
        # The nodes that upload the blocks of each database that exceeds its leader's link.
        self._uploaders: dict[str, _Uploaders] = {}
        self.binding = ClusterBinding(cluster_id)
        self._witness = WitnessedPositions()
        self._has_verified_endpoints = self.binding.is_declared or len(endpoints) == 1
        self._endpoint_check: asyncio.Task[Response | None] | None = None
        # The addresses whose last attempt was undelivered or denied. Another cluster may listen there.
        self._failed_addresses: set[str] = set()
        self._fallback_index = -1
        self._discovery: asyncio.Task[None] | None = None
        self._budget = RetryBudget()
        self._background_tasks: set[asyncio.Task[Reply]] = set()

    def generate_request_id(self) -> str:
        return self.binding.add_cluster_id(generate_request_id())

    def compute_deadline(self) -> float:
        return time.monotonic() + self.timeout

    async def send_read(self, request: Request) -> Response:
        """Returns a successful response, or raises `RejectedError`."""
        response, _ = await self.send_request(request, self.compute_deadline())
        if response.HasField("failure"):
            raise create_rejection(response.failure)
        return response

    def send_in_background(self, request: Request) -> asyncio.Task[Reply]:
        """Returns a task that outlives its caller, until `close` cancels it."""
        task = asyncio.create_task(self.send_request(request, self.compute_deadline()))
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)
        return task

    async def send_request(self, request: Request, deadline: float, *, has_new_id: bool = False) -> Reply:
        """Returns the first response that is not a transient failure, or the last one before `deadline`.

        With `has_new_id`, this client made the request id, perhaps before it knew its cluster.
        """
        request.timeout_ms = 0
        if request.request_id and not request.HasField("client_time_ms"):
            request.client_time_ms = time.time_ns() // 1_000_000
        size = request.ByteSize()
        if size > _MAX_REQUEST_BYTES:
            message = f"Request size in bytes is {size}; the limit is {_MAX_REQUEST_BYTES}"
            return Reply(create_failure_response(failures.INVALID_ARGUMENT, message), False)
        if not self.binding.has_answer and not request.HasField("get_cluster_status"):
            # Otherwise the client could not tell in which cluster an unanswered attempt ran.
            probe = _create_probe()
            status, _ = await self.send_request(probe, deadline)
            if status.HasField("failure"):
                is_uncertain = status.failure.outcome_class == failures.UNCERTAIN
                code = failures.UNREACHABLE if is_uncertain else status.failure.code
                return Reply(create_failure_response(code, status.failure.message), False)
        if not self._has_verified_endpoints and _is_mutation(request):
            if self._endpoint_check is None or self._endpoint_check.done():
                self._endpoint_check = asyncio.create_task(self._verify_endpoints())
            if (mismatch := await asyncio.shield(self._endpoint_check)) is not None:
                return Reply(mismatch, False)
        if has_new_id:
            request.request_id = self.binding.add_cluster_id(request.request_id)
        database_hash = xxhash.xxh3_64_intdigest(request.database.partition(BRANCH_SEPARATOR)[0].encode())
        attempt_timeout = _FIRST_ATTEMPT_TIMEOUT_SECONDS + size / _MIN_BYTES_PER_SECOND
        backoff = _MIN_BACKOFF_SECONDS
        has_uncertain_attempt = is_resend = False
        failed_address = None
        while True:
            if request.database and (loss := self._witness.find_loss(database_hash)) is not None:
                return Reply(loss, True)
            uploader = self._select_uploader(request, size, failed_address)
            connection = uploader or self._select_connection(database_hash, failed_address)
            timeout = min(attempt_timeout, deadline - time.monotonic())
            request.timeout_ms = max(1, int(1000 * timeout))
            if request.database:
                self._witness.set_positions(request, database_hash)
            response = await self._send_attempt(connection, request, size, timeout)
            self._witness.record_response(request, database_hash, response)
            if response.uploader_addresses:
                expiry_time = time.monotonic() + _UPLOADER_LIFETIME_SECONDS
                self._uploaders[request.database] = _Uploaders(list(response.uploader_addresses), expiry_time)
            if response.leader_address and self._leader_addresses:
                self._leader_addresses[database_hash % len(self._leader_addresses)] = response.leader_address
            failure = response.failure if response.HasField("failure") else None
            if failure is not None and failure.outcome_class not in (failures.NOT_ADMITTED, failures.INVALID):
                has_uncertain_attempt = True
            if failure is None or failure.code not in TRANSIENT_CODES:
                self._budget.record_completion(size, is_resend)
                return Reply(response, has_uncertain_attempt)
            delay = max(backoff / 2, failure.retry_delay_ms / 1000) * random.uniform(1, 2)
            if time.monotonic() + delay + backoff >= deadline:
                return Reply(response, has_uncertain_attempt)
            if failure.code == failures.TIMEOUT:
                attempt_timeout *= 2
            # Another node would only forward the request to the overloaded leader.
            failed_address = None if failure.code == failures.OVERLOADED else connection.address
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
            await asyncio.sleep(delay)
            # An attempt that never left this process cost no node anything.
            if failure.code != failures.UNREACHABLE:
                is_resend = True
                if not await self._budget.acquire_resend(size, deadline - time.monotonic() - backoff / 2):
                    return Reply(response, has_uncertain_attempt)

    async def close(self) -> None:
        for task in (self._discovery, self._endpoint_check, *self._background_tasks):
            if task is not None:
                task.cancel()
        await asyncio.gather(*(connection.close() for connection in self._connections.values()))

    async def _verify_endpoints(self) -> Response | None:
        """Returns a failure if the endpoints answer for different clusters. Those that are down do not count."""
        probe = _create_probe()
        probe.receiver.CopyFrom(NodeIdentity())
        timeout = min(_FIRST_ATTEMPT_TIMEOUT_SECONDS, self.timeout / 2)
        connections = [self._get_connection(address, reconnect_delay=0) for address in self._endpoints]
        answers = await asyncio.gather(*(other.send_request(probe, probe.ByteSize(), timeout) for other in connections))
        mismatch = self.binding.find_mismatch(dict(zip(self._endpoints, answers, strict=True)))
        self._has_verified_endpoints = mismatch is None
        return mismatch

    async def _send_attempt(
        self, connection: Connection, request: Request, size: int, timeout_seconds: float
    ) -> Response:
        address = connection.address
        self.binding.set_receiver(request)
        response = await connection.send_request(request, size, timeout_seconds)
        response = self.binding.verify_response(address, response)
        if response.failure.code == failures.PERMISSION_DENIED and not request.HasField("get_cluster_status"):
            # A node authorizes a request before it checks the receiver, but it answers the probe of any token.
            probe = _create_probe()
            status = await self._send_attempt(connection, probe, probe.ByteSize(), timeout_seconds)
            if status.HasField("failure"):
                response = create_failure_response(failures.UNREACHABLE, status.failure.message)
        if response.failure.code not in (failures.UNREACHABLE, failures.UNAUTHENTICATED, failures.UNSUPPORTED_PROTOCOL):
            self._failed_addresses.discard(address)
            return response
        self._failed_addresses.add(address)
        # A node that refuses this client may be another cluster's, so its denial is final only if no endpoint is left.
        if self.binding.has_answer and not self._failed_addresses.issuperset(self._endpoints):
            return create_failure_response(failures.UNREACHABLE, response.failure.message)
        return response

    def _select_uploader(self, request: Request, size: int, failed_address: str | None) -> Connection | None:
        uploaders = self._uploaders.get(request.database)
        if (
            uploaders is None
            or size < _MIN_UPLOAD_BYTES
            or not (request.HasField("commit") or request.HasField("commit_rows"))
        ):
            return None
        if time.monotonic() >= uploaders.expiry_time:
            del self._uploaders[request.database]
            return None
        connections = [self._get_connection(address, _RECONNECT_DELAY_SECONDS) for address in uploaders.addresses]
        ready = [other for other in connections if other.is_ready and other.address != failed_address]
        return random.choice(ready) if ready else None

    def _select_connection(self, database_hash: int, failed_address: str | None) -> Connection:
        if self._leader_addresses:
            address = self._leader_addresses[database_hash % len(self._leader_addresses)]
            if address and address != failed_address:
                leader = self._get_connection(address, _RECONNECT_DELAY_SECONDS)
                if leader.is_ready:
                    return leader
        elif self._discovery is None or self._discovery.done():
            self._discovery = asyncio.create_task(self._discover_leaders())
        excluded = {failed_address, *self._failed_addresses}
        ready = [other for other in self._connections.values() if other.is_ready and other.address not in excluded]
        if ready:
            return random.choice(ready)
        addresses = list(dict.fromkeys(filter(None, self._endpoints + self._leader_addresses)))
        self._fallback_index += 1
        return self._get_connection(addresses[self._fallback_index % len(addresses)], reconnect_delay=0)

    def _get_connection(self, address: str, reconnect_delay: float) -> Connection:
        connection = self._connections.get(address)
        if connection is None or (
            connection.close_time is not None and time.monotonic() >= connection.close_time + reconnect_delay
        ):
            connection = self._connections[address] = Connection(address, self._credentials)
        return connection

    async def _discover_leaders(self) -> None:
        response, _ = await self.send_request(Request(get_cluster_status=GetClusterStatus()), self.compute_deadline())
        self._leader_addresses = [shard.leader_address for shard in response.cluster.shards]
