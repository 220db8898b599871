"""A gRPC server that answers from a script."""

import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc

from varve._connection import create_failure_response
from varve.v1 import failure_pb2 as failures
from varve.v1.service_pb2 import OutcomeReport, Request, RequestBatch, Response, ResponseBatch

MAX_REQUEST_BYTES = 10 << 20


def parse_response(text: str) -> Response:
    name, *flags = text.split("+")
    response = Response(replayed="replayed" in flags)
    match name:
        case "RECEIPT":
            response.receipt.version = 5
        case "COMMITTED":
            response.outcome.state = OutcomeReport.COMMITTED
            response.outcome.response.receipt.version = 5
        case "CANCELLED":
            response.outcome.state = OutcomeReport.CANCELLED
        case "UNKNOWN":
            response.failure.outcome_class, response.failure.code = 9, 900  # type: ignore[assignment]
        case "POSITION":
            response.log_status.log_position = int(flags[0])
        case "VERSION":
            response.snapshot.version = int(flags[0])
        case "SCHEMA":
            response.block_page.table.metadata = f"varve.table.v1\n{flags[0]}".encode()
        case "EMPTY":
            pass
        case _:
            response.MergeFrom(create_failure_response(getattr(failures, name), f"Scripted {name}"))
    if "fenced" in flags:
        response.failure.log_position = 18
    if "unrecorded" in flags:
        response.failure.outcome_class = failures.NOT_ADMITTED
    return response


class ScriptedNode:
    """Besides responses, a script can have SILENCE and DISCONNECT."""

    def __init__(self) -> None:
        self.scripts = {"get_log_position": "POSITION+17 POSITION+99"}
        self.requests: dict[str, list[Request]] = defaultdict(list)
        # The next responses leave in order after these times, as on a slow link.
        self.transfer_seconds: Iterator[float] = iter(())
        self.version_headers = [("varve-protocol-version", "2")]
        handlers = {
            "Execute": grpc.unary_unary_rpc_method_handler(self.answer_probe),
            "Exchange": grpc.stream_stream_rpc_method_handler(
                self.answer_batches, RequestBatch.FromString, ResponseBatch.SerializeToString
            ),
        }
        self.server = grpc.server(
            ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("varve.v1.Varve", handlers)]
        )
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer_probe(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        context.send_initial_metadata(tuple(self.version_headers))
        return b""

    def answer_batches(self, batches: Iterator[RequestBatch], context: grpc.ServicerContext) -> Iterator[ResponseBatch]:
        context.send_initial_metadata((*self.version_headers, ("varve-max-request-bytes", str(MAX_REQUEST_BYTES))))
        for batch in batches:
            for call_id, request in zip(batch.call_ids, batch.requests, strict=True):
                operation = str(request.WhichOneof("operation"))
                script = self.scripts.get(operation, "EMPTY").split()
                step = script[min(len(self.requests[operation]), len(script) - 1)]
                request.timeout_ms = 0
                request.ClearField("client_time_ms")
                self.requests[operation].append(request)
                if step == "DISCONNECT":
                    return
                if step != "SILENCE":
                    time.sleep(next(self.transfer_seconds, 0))
                    yield ResponseBatch(call_ids=[call_id], responses=[parse_response(step)])

    def wait_for_request(self, operation: str) -> None:
        deadline = time.monotonic() + 60
        while not self.requests[operation]:
            assert time.monotonic() < deadline, f"No {operation} request arrived"
            time.sleep(0.005)
