"""Outcomes against a scripted gRPC server."""

import csv
import pickle
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from local_cluster import PROJECT_DIRECTORY

import varve
from varve._connection import create_failure_response
from varve.v1 import failure_pb2 as failures
from varve.v1.service_pb2 import OutcomeReport, Request, RequestBatch, Response, ResponseBatch

VECTOR_FILE = PROJECT_DIRECTORY / "api/varve-client/src/test/resources/outcome-vectors.csv"
VECTORS = list(csv.reader(line for line in VECTOR_FILE.read_text().splitlines() if not line.startswith("#")))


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
        handlers = {
            "Execute": grpc.unary_unary_rpc_method_handler(lambda request, context: b""),
            "Exchange": grpc.stream_stream_rpc_method_handler(
                self.answer_batches, RequestBatch.FromString, ResponseBatch.SerializeToString
            ),
        }
        self.server = grpc.server(
            ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("varve.v1.Varve", handlers)]
        )
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()

    def answer_batches(self, batches: Iterator[RequestBatch], context: object) -> Iterator[ResponseBatch]:
        for batch in batches:
            for call_id, request in zip(batch.call_ids, batch.requests, strict=True):
                operation = str(request.WhichOneof("operation"))
                script = self.scripts.get(operation, "EMPTY").split()
                step = script[min(len(self.requests[operation]), len(script) - 1)]
                request.timeout_ms = 0
                self.requests[operation].append(request)
                if step == "DISCONNECT":
                    return
                if step != "SILENCE":
                    yield ResponseBatch(call_ids=[call_id], responses=[parse_response(step)])


@pytest.fixture
def node() -> Iterator[ScriptedNode]:
    node = ScriptedNode()
    yield node
    node.server.stop(None).wait()


def run_call(node: ScriptedNode, identity: str, is_append: bool = False, timeout: float = 1) -> str:
    key = "job" if "key" in identity else None
    request_id = varve.generate_request_id() if "saved id" in identity else None
    with varve.connect(node.address, timeout=timeout) as client:
        database = client.get_database("acme")
        if is_append:
            future = database.get_table("events").append_async({"id": [1]}, idempotency_key=key, request_id=request_id)
        else:
            future = database.new_commit(idempotency_key=key, request_id=request_id).commit_async()
    if future.exception() is None:
        return "replayed" if future.result().replayed else "committed"
    return type(pickle.loads(pickle.dumps(future.exception()))).__name__.removesuffix("Error")


@pytest.mark.parametrize(("identity", "commit_script", "resolve_script", "expected"), VECTORS)
def test_shared_vector(
    node: ScriptedNode, identity: str, commit_script: str, resolve_script: str, expected: str
) -> None:
    node.scripts.update(commit=commit_script, resolve=resolve_script)

    assert run_call(node, identity) == expected
    assert len({request.SerializeToString() for request in node.requests["commit"]}) == 1
    assert bool(node.requests["resolve"]) == bool(resolve_script)


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("SILENCE RECEIPT+replayed", "replayed"),
        ("DISCONNECT RECEIPT+replayed", "replayed"),
        ("SILENCE PERMISSION_DENIED", "UncertainOutcome"),
        ("DISCONNECT PERMISSION_DENIED", "UncertainOutcome"),
    ],
)
def test_lost_reply(node: ScriptedNode, script: str, expected: str) -> None:
    node.scripts["commit"] = script
    assert run_call(node, "new id", timeout=30) == expected


@pytest.mark.parametrize(
    ("identity", "expected"), [("new id", "Unavailable"), ("saved id", "UncertainOutcome"), ("key", "UncertainOutcome")]
)
@pytest.mark.parametrize("is_append", [False, True])
def test_stopped_node(node: ScriptedNode, identity: str, expected: str, is_append: bool) -> None:
    node.server.stop(None).wait()
    assert run_call(node, identity, is_append, timeout=0.2) == expected


@pytest.mark.parametrize("identity", ["new id", "saved id", "key"])
@pytest.mark.parametrize(
    ("listing_script", "resolve_script", "expected"),
    [
        ("SCHEMA+a SCHEMA+b", "CANCELLED", "InvalidRequest"),
        ("SCHEMA+a SCHEMA+b", "COMMITTED", "AlreadyCommitted"),
        ("SCHEMA+a SCHEMA+b", "INTERNAL", "UncertainOutcome"),
        ("SCHEMA+a CORRUPT_DATA", "CANCELLED", "Rejected"),
        ("SCHEMA+a CORRUPT_DATA", "INTERNAL", "UncertainOutcome"),
    ],
)
def test_failure_after_schema_conflict_resolves_the_job(
    node: ScriptedNode, identity: str, listing_script: str, resolve_script: str, expected: str
) -> None:
    commit_script = "METADATA_CONFLICT+unrecorded INVALID_ARGUMENT"
    node.scripts.update(commit_rows=commit_script, list_blocks=listing_script, resolve=resolve_script)

    assert run_call(node, identity, is_append=True) == expected
    assert len({(request.request_id, request.log_position) for request in node.requests["commit_rows"]}) == 1
