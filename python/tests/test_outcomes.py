"""Outcomes against a scripted gRPC server."""

import csv
import os
import pickle
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import uuid

import pytest
from local_cluster import PROJECT_DIRECTORY
from scripted_node import MAX_REQUEST_BYTES, ScriptedNode

import varve

VECTOR_FILE = PROJECT_DIRECTORY / "api/varve-client/src/test/resources/outcome-vectors.csv"
VECTORS = list(csv.reader(line for line in VECTOR_FILE.read_text().splitlines() if not line.startswith("#")))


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


def test_request_above_the_limit_of_the_node_is_not_sent(node: ScriptedNode) -> None:
    node.scripts["commit"] = "RECEIPT"
    with varve.connect(node.address) as client:
        database = client.get_database("acme")
        commit = database.new_commit()
        for _ in range(3):
            commit.add_block("events", os.urandom(4 << 20))

        with pytest.raises(varve.RejectedError, match=f"limits it to {MAX_REQUEST_BYTES}") as error:
            commit.commit()

        assert (error.value.code, node.requests["commit"]) == ("TOO_LARGE", [])
        assert database.new_commit().commit().version == 5


def test_resolve_stops_own_call_without_log_position(node: ScriptedNode) -> None:
    node.scripts.update(
        get_log_position="OVERLOADED", resolve="CANCELLED", list_blocks="SCHEMA+a", commit_rows="RECEIPT"
    )
    with varve.connect(node.address) as client:
        database = client.get_database("acme")
        events = database.get_table("events")
        futures = [events.append_async({"id": [1]}, idempotency_key=key) for key in ("job", "other")]
        assert database.resolve(idempotency_key="job").state is varve.OutcomeState.CANCELLED
        node.scripts["get_log_position"] = "POSITION+99"

        with pytest.raises(varve.SupersededError) as error:
            futures[0].result()
        assert (error.value.code, futures[1].result().version) == ("SUPERSEDED", 5)
        assert {request.idempotency_key for request in node.requests["commit_rows"]} == {"other"}
        assert events.append({"id": [1]}, idempotency_key="job").version == 5


def test_keyboard_interrupt_stops_call_and_names_it(node: ScriptedNode) -> None:
    node.scripts["commit"] = "OVERLOADED"

    def interrupt_main_thread() -> None:
        node.wait_for_request("commit")
        time.sleep(0.1)
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)

    # A background job inherits an ignored SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with varve.connect(node.address) as client:
        threading.Thread(target=interrupt_main_thread).start()
        with pytest.raises(KeyboardInterrupt) as interruption:
            client.get_database("acme").new_commit().commit()

    assert f"Uncertain outcome of request {node.requests['commit'][0].request_id}" in interruption.value.__notes__[0]


@pytest.mark.parametrize(
    ("blocked_operation", "key", "expected"),
    [
        ("commit_rows", None, varve.UncertainOutcomeError),
        ("get_snapshot", "job", varve.UncertainOutcomeError),
        ("get_snapshot", None, varve.RejectedError),
    ],
)
def test_cancelled_future_has_outcome(
    node: ScriptedNode, blocked_operation: str, key: str | None, expected: type[varve.VarveError]
) -> None:
    node.scripts.update({"list_blocks": "SCHEMA+a", blocked_operation: "SILENCE"})
    with varve.connect(node.address) as client:
        future = client.get_database("acme").get_table("events").append_async({"id": [1]}, idempotency_key=key)
        node.wait_for_request(blocked_operation)
        future.cancel()

        with pytest.raises(expected, match="was cancelled"):
            future.result()


def test_budget_limits_resends(node: ScriptedNode) -> None:
    node.scripts["commit"] = "OVERLOADED"
    with varve.connect(node.address, timeout=3) as client:
        database = client.get_database("acme")
        futures = [database.new_commit(message=100_000 * "x").commit_async() for _ in range(50)]

    assert all(future.exception() for future in futures)
    # The budget holds 10 of these requests, and permits 2 trials a second. Without it, each is sent about 8 times.
    assert len(node.requests["commit"]) < 100


def test_backlog_larger_than_budget_drains(node: ScriptedNode) -> None:
    node.scripts["commit"] = 55 * "OVERLOADED " + "RECEIPT"
    with varve.connect(node.address) as client:
        database = client.get_database("acme")
        futures = [database.new_commit(message=100_000 * "x").commit_async() for _ in range(50)]

    assert {future.result().version for future in futures} == {5}


def test_loopback_token_bypasses_proxy(node: ScriptedNode, monkeypatch: pytest.MonkeyPatch) -> None:
    node.scripts["commit"] = "RECEIPT"
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        for name in ("no_proxy", "no_grpc_proxy", "grpc_proxy"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{proxy.getsockname()[1]}")
        with varve.connect(node.address, token="secret", timeout=10) as client:
            assert client.get_database("acme").new_commit().commit().version == 5

        assert select.select([proxy], [], [], 0)[0] == []


def test_node_of_earlier_protocol_version_gets_no_request(node: ScriptedNode) -> None:
    node.version_headers = []
    expected = "has protocol version 1, and this client needs version 2"
    with varve.connect(node.address) as client, pytest.raises(varve.RejectedError, match=expected) as error:
        client.get_database("acme").new_commit().commit()

    assert (error.value.code, node.requests) == ("UNSUPPORTED_PROTOCOL", {})


def test_request_ids_are_version_7_and_differ_after_fork() -> None:
    # One write for each id, because the two processes share the pipe.
    program = "import os, varve; pid = os.fork(); print(varve.generate_request_id() + ' ', end=''); pid and os.wait()"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    first, second = subprocess.check_output([sys.executable, "-c", program], env=environment, text=True).split()

    assert (str(uuid.UUID(first)), uuid.UUID(first).version) == (first, 7)
    assert first[-12:] != second[-12:]
