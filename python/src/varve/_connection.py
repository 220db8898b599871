"""One Exchange stream to one node."""

import asyncio
import ipaddress
import itertools
import os
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import grpc

from varve.v1 import failure_pb2 as failures
from varve.v1.cluster_pb2 import GetClusterStatus, ShardFilter
from varve.v1.failure_pb2 import Failure, FailureCode, OutcomeClass
from varve.v1.service_pb2 import Request, RequestBatch, Response, ResponseBatch

_TARGET_BATCH_BYTES = 128 << 10
_MAX_BATCH_REQUEST_COUNT = 1000
_CONNECT_TIMEOUT_SECONDS = 10
_MIN_EXPIRY_INTERVAL_SECONDS = 0.02
_CHANNEL_OPTIONS = (("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1))
_PROTOCOL_VERSION = 2
_PROTOCOL_VERSION_HEADER = "varve-protocol-version"
_PROBE = Request(get_cluster_status=GetClusterStatus(filter=ShardFilter())).SerializeToString()

FilePath = str | os.PathLike[str]


def create_failure_response(code: FailureCode, message: str) -> Response:
    return Response(failure=Failure(outcome_class=OutcomeClass.Name(code // 100), code=code, message=message))


def _parse_protocol_version(headers: grpc.aio.Metadata) -> int:
    return int(headers.get(_PROTOCOL_VERSION_HEADER) or 1)


def _create_oversize_response(byte_count: int, max_bytes: int) -> Response:
    return create_failure_response(
        failures.TOO_LARGE,
        f"The request has {byte_count} bytes; the node's heap limits it to {max_bytes}. "
        "Stage the blocks in a transaction, or give the node a larger heap",
    )


def _is_loopback(address: str) -> bool:
    host = address.rpartition(":")[0].strip("[]")
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@dataclass(frozen=True)
class Credentials:
    """Each new connection reads the files again."""

    tls: bool
    ca_file: FilePath | None
    token: str | None = field(repr=False)
    token_file: FilePath | None

    def read_certificates(self) -> bytes | None:
        return Path(self.ca_file).read_bytes() if self.ca_file else None

    def read_headers(self) -> tuple[tuple[str, str], ...]:
        token = Path(self.token_file).read_text("utf-8-sig") if self.token_file else self.token
        if token is None:
            return ()
        token = token.strip()
        if not (token and token.isascii() and token.isprintable()):
            raise ValueError("The token is empty or has a character that is not printable ASCII")
        return (("authorization", f"Bearer {token}"),)

    def open_channel(self, address: str) -> grpc.aio.Channel:
        if self.tls or self.ca_file or ((self.token or self.token_file) and not _is_loopback(address)):
            trust = grpc.ssl_channel_credentials(self.read_certificates())
            return grpc.aio.secure_channel(address, trust, _CHANNEL_OPTIONS)
        # A loopback connection may carry a token in plain text, so it must not pass through https_proxy.
        proxy_option = ("grpc.enable_http_proxy", int(not _is_loopback(address)))
        return grpc.aio.insecure_channel(address, (*_CHANNEL_OPTIONS, proxy_option))


class _PendingCall(NamedTuple):
    response: asyncio.Future[Response]
    deadline: float
    initial_batch_count: int


class Connection:
    """Sends no request before the node has answered a probe, so that a failure to connect proves non-admission."""

    def __init__(self, address: str, credentials: Credentials) -> None:
        self.address = address
        self.is_ready = False
        self.close_time: float | None = None
        self._loop = asyncio.get_running_loop()
        self._call_ids = itertools.count(1)
        self._pending_calls: dict[int, _PendingCall] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._unsent_requests: dict[int, tuple[Request, int]] = {}
        self._has_unsent_request = asyncio.Event()
        self._received_batch_count = 0
        self._task = self._loop.create_task(self._run_stream(credentials))

    def send_request(self, request: Request, byte_count: int, timeout_seconds: float) -> asyncio.Future[Response]:
        """The result is the node's response, or a failure whose outcome class says whether `request` was sent."""
        call_id = next(self._call_ids)
        call = _PendingCall(self._loop.create_future(), self._loop.time() + timeout_seconds, self._received_batch_count)
        self._pending_calls[call_id] = call
        self._unsent_requests[call_id] = request, byte_count
        self._has_unsent_request.set()
        if self._timer is None or call.deadline < self._timer.when():
            self._set_timer(call.deadline)
        return call.response

    async def close(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    def _set_timer(self, deadline: float) -> None:
        """One timer serves all calls, because a timer costs a tenth of a call."""
        if self._timer is not None:
            self._timer.cancel()
        self._timer = self._loop.call_at(deadline, self._expire_calls)

    def _expire_calls(self) -> None:
        self._timer = None
        now = self._loop.time()
        for call_id, call in list(self._pending_calls.items()):
            if call.deadline <= now:
                if self.is_ready and self._received_batch_count == call.initial_batch_count:
                    # The node may be paused. It gets requests again once it answers the probe of a new connection.
                    self.is_ready = False
                    self._task.cancel()
                self._fail_call(call_id, failures.TIMEOUT, failures.UNREACHABLE, "no response within the timeout")
        if self._pending_calls:
            deadline = min(call.deadline for call in self._pending_calls.values())
            self._set_timer(max(deadline, now + _MIN_EXPIRY_INTERVAL_SECONDS))

    def _fail_call(self, call_id: int, sent_code: FailureCode, unsent_code: FailureCode, reason: str) -> None:
        code = sent_code if self._unsent_requests.pop(call_id, None) is None else unsent_code
        self._complete_call(call_id, create_failure_response(code, f"Node {self.address}: {reason}"))

    def _complete_call(self, call_id: int, response: Response) -> None:
        call = self._pending_calls.pop(call_id, None)
        if call is not None and not call.response.done():
            call.response.set_result(response)

    async def _run_stream(self, credentials: Credentials) -> None:
        unsent_code, reason = failures.UNREACHABLE, "the connection was closed"
        try:
            async with credentials.open_channel(self.address) as channel:
                headers = (*credentials.read_headers(), (_PROTOCOL_VERSION_HEADER, str(_PROTOCOL_VERSION)))
                send_probe = channel.unary_unary("/varve.v1.Varve/Execute")
                probe = send_probe(_PROBE, metadata=headers, timeout=_CONNECT_TIMEOUT_SECONDS)
                await probe
                if (version := _parse_protocol_version(await probe.initial_metadata())) < _PROTOCOL_VERSION:
                    unsent_code = failures.UNSUPPORTED_PROTOCOL
                    reason = (
                        f"it has protocol version {version}, and this client needs version {_PROTOCOL_VERSION}; "
                        "upgrade the nodes first"
                    )
                    return
                open_stream = channel.stream_stream(
                    "/varve.v1.Varve/Exchange", RequestBatch.SerializeToString, ResponseBatch.FromString
                )
                await self._exchange_batches(open_stream(metadata=headers))
        except grpc.aio.AioRpcError as error:
            reason = error.details() or error.code().name
            if error.code() == grpc.StatusCode.UNAUTHENTICATED:
                unsent_code = failures.UNAUTHENTICATED
            elif error.code() == grpc.StatusCode.FAILED_PRECONDITION:
                unsent_code = failures.UNSUPPORTED_PROTOCOL
        except TimeoutError:
            reason = "the node did not accept the stream"
        except (OSError, ValueError) as error:
            reason = str(error)
        finally:
            self.is_ready = False
            self.close_time = self._loop.time()
            for call_id in list(self._pending_calls):
                self._fail_call(call_id, failures.CONNECTION_LOST, unsent_code, reason)

    async def _exchange_batches(self, stream: grpc.aio.StreamStreamCall) -> None:
        headers = await asyncio.wait_for(stream.initial_metadata(), _CONNECT_TIMEOUT_SECONDS)
        # The stream has failed, or a load balancer has given it to another node than the probe.
        if _parse_protocol_version(headers) < _PROTOCOL_VERSION:
            return
        self.is_ready = True
        max_request_bytes = int(headers.get("varve-max-request-bytes") or sys.maxsize)
        writer = self._loop.create_task(self._write_requests(stream, max_request_bytes))
        try:
            while (batch := await stream.read()) is not grpc.aio.EOF:
                self._received_batch_count += 1
                for call_id, response in zip(batch.call_ids, batch.responses, strict=True):
                    self._complete_call(call_id, response)
        finally:
            writer.cancel()

    async def _write_requests(self, stream: grpc.aio.StreamStreamCall, max_request_bytes: int) -> None:
        while await self._has_unsent_request.wait():
            call_ids: list[int] = []
            requests: list[Request] = []
            byte_count = 0
            for call_id in list(itertools.islice(self._unsent_requests, _MAX_BATCH_REQUEST_COUNT)):
                request, request_bytes = self._unsent_requests[call_id]
                byte_count += request_bytes
                if call_ids and byte_count > _TARGET_BATCH_BYTES:
                    break
                del self._unsent_requests[call_id]
                if self._pending_calls[call_id].response.cancelled():
                    del self._pending_calls[call_id]
                elif request_bytes > max_request_bytes:
                    self._complete_call(call_id, _create_oversize_response(request_bytes, max_request_bytes))
                else:
                    call_ids.append(call_id)
                    requests.append(request)
            if not self._unsent_requests:
                self._has_unsent_request.clear()
            if call_ids and not await _write_batch(stream, RequestBatch(call_ids=call_ids, requests=requests)):
                return


async def _write_batch(stream: grpc.aio.StreamStreamCall, batch: RequestBatch) -> bool:
    """Returns false if the stream has ended. Its reader reports the cause."""
    try:
        await stream.write(batch)
    except (grpc.aio.AioRpcError, asyncio.InvalidStateError):
        return False
    return True
